# K75: a replica could not catch up if its leader's large snapshot was damaged and the third was away

**Fixed for damage in one place.** It was left over from [H46](h46-a-damaged-snapshot-kept-a-follower-behind.md), which a model found.

**How it showed.** The follower fetched the damaged file again and again. The leader had nobody to hand over to, and could commit nothing that would bring a new snapshot.

**Cause.** A leader kept a spare copy in memory only of a snapshot of up to 256 KiB.

**Fix.** In that copy's place it keeps a checksum of each block of 288 KiB, and their exclusive or (`Parity`). That makes any one block again, so it mends a flipped bit or a bad sector in a snapshot of any size. Of a small snapshot it is a copy, as before.

**Still open** for a large snapshot that is deleted, or damaged in several blocks. A second copy would double the writes, or the heap. A partition cannot take a snapshot out of turn, since that seals a chunk, and all replicas must seal at the same entries.

**Cost.** One more pass over each snapshot that is saved or loaded, and up to 288 KiB of heap for each replica.

**Tests.** `TooManyFaultsTest.soDoesItALargeOne`, `SnapshotTest.oneFlippedBitIsMendedWhereverItIs`. For the rest, `andOneThatIsDamagedInSeveralPlaces` is marked as expected to fail.
