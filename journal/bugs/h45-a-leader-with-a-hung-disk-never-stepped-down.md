# H45: a leader whose disk hung during a snapshot never stepped down

Found by a tester of storage, on real processes with a frozen file system.

**How it showed.** One of a partition's three disks hung just as a snapshot was due. That replica went on leading, and no partition logged a verdict until the disk worked again. `status` said that all was led.

**Cause.** The thread that looks for a stuck leader also saves snapshots and reads the archive. Once it waited for the disk, nobody ended the term, and heartbeats kept the followers from standing.

**Fix.** That check has a thread of its own, which touches no file.
A second tester showed that it still hung, at any moment, if standard error went to the same disk: it logs before it steps down. So a process now writes standard error on another thread, and nobody waits over 200 ms for that.
The same tester hung a disk just after its replica was elected, before it had a term's first entry applied. The check now covers that time too.

**Tests.** `JournalTest.aLeaderWhoseDiskHangsWhileItSavesASnapshotStepsDown` and the one after it, and `HungOutputTest`, which does not cover the line in `Main` that installs that output.

**Cost.** One more thread for each replica, which wakes five times a second. While standard error hangs, all but the first 1,000 writes are dropped.
