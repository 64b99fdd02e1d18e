# U9: a snapshot listed every chunk of the archive

Found by the review of `79f4c43`.

**How it showed.** It was read in the code. With no retention a partition's snapshot grew by 20 MB for a million chunks. They were written again with each snapshot, and took several times that in the heap.

**Cause.** The snapshot named each chunk with its checksum, and the machine's state held the history id at the end of each.

**Fix.** `Catalog` moves every 256 chunks to a list on the disk, and every 256 lists to a list of the next level. Only the files that are in no list are in the snapshot and the heap: at most 255 for each level.
A list is a sealed file like a chunk. It is synced before the snapshot that names it, is vouched for by a checksum in the file above it, and is the same on every replica whatever its retention.
So crashes, damage and followers that fetch a snapshot are handled as they were for chunks.

**Tests.** `SnapshotTest.aSnapshotDoesNotGrowWithTheArchive` was expected to fail. `ArchiveTest` covers retention, crashes, a damaged list and what a follower lacks, and
`PartitionTest.theListsOfTheArchiveAreMendedLikeItsChunks` the mending. The storage tests put only three files in a list, and `RandomFaultsTest` now harms lists too.

**Cost.** The formats `snapshot`, `verdict-log` and `replication` have new versions. A read of an old chunk first reads a list of about 6 KB for each level.
A list that is lost on all three replicas takes the chunks beneath it out of reach.
A replica whose retention has waited for a damaged list keeps more until its next snapshot. If the others have dropped a damaged file among those, it cannot read it, and until then does not say that it is gone.
If a replica installs a snapshot of another history than its own snapshot's, as after a restore of only the other two, its own chunks may stay on the disk until retention passes them. Nothing names or reads them.
