# H26: under load a replica that was behind could fetch snapshots for ever

Found in `RandomFaultsTest`.

**How it showed.** `RandomFaultsTest -Drounds=25 -Dseed=13843881741385` gave up waiting for a replica of the verdict log. It installed a snapshot every second, and never came level.
Until it did, its group had only two replicas that were up to date.

**Cause.** To install a snapshot a replica restarts, which takes a second or more. A leader keeps the log only since the snapshot before its latest. If it took two more in that second,
the replica's next entry had gone again. Even if it had not, the leader offered only its latest snapshot as a place to go on from, and the replica fetched that.

**Fix.** A leader that serves its snapshot keeps the log from there on, until that follower is level (`Purger`), and offers that place to it (`Sender`). Journals do the same.

**Test.** `PartitionTest.aReplicaCatchesUpThoughSeveralSnapshotsAreTakenWheneverItInstallsOne`. Without the fix the replica installs snapshots until the test gives up.
The run that first showed it had installed 90 snapshots within eight rounds. It now installs 30 in all 25 rounds. On busy cores it still gave up, in its last check, at a replica that was installing nothing:
each round reads every verdict again while the load goes on, and by then a minute was too short for 56 million. With the usual five rounds there are about a million.

**Cost.** Meanwhile the leader keeps up to a quarter of its free space more on disk, and up to 16,384 more entries, or some 3 MB of heap. It keeps them until that bound if the follower dies on the way.
The bound on bytes was at first 64 MiB, and 73 MiB during one restart outran it (`TooManyFaultsTest`). No format or message changes.
