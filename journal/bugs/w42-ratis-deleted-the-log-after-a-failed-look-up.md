# W42: after a failed look-up, Ratis deleted the log

Found by a tester of the fix for [W40](w40-a-failed-look-up-was-taken-for-no-snapshot.md), on real processes with one system call made to fail.

**How it showed.** One `EIO` or `EMFILE` while a replica started took its position from 200 to 0, with no warning and nothing set aside. With `journal: local` those events were lost. Another left the node without a leader until it was restarted.

**Cause.** Ratis uses `java.io.File`, which hides errors. A folder that it cannot list is formatted. An open file whose length it cannot learn is deleted as empty. A term that it cannot find is 0.

**Fix.** Recovery closes the last file of the log, so Ratis meets no open one. While Ratis starts, each file has a second link in `held/`. If one is gone afterwards, or the term has gone back,
the replica takes no requests and starts again, and the files are put back first.

This brought out [W43](w43-a-folder-that-mixed-two-copies.md).

**Tests.** `ReplicaSupervisorTest`. Its case of the term passes without the fix too: there the file is really gone, and the next start mends it. `SalvageTest` and `GoldenDiskTest` find the same bytes under the closed file's name.
`PartitionTest.theLogIsPurgedAndAnEmptyOrOldReplicaGetsTheWholeArchive` failed with this fix, and was wrong: it looked for a closed file, and so took a log that was still open for purged. It now looks for both, and has the log really purged.

**Cost.** Two more syncs of a directory at each start, and a new file of the log. Without hard links, the files that Ratis has are copied. No format changes.
