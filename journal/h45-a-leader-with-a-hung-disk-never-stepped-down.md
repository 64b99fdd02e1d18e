# H45: a leader whose disk hung during a snapshot never stepped down

Found by a tester of storage, on real processes with a frozen file system.

**How it showed.** One of a partition's three disks hung just as a snapshot was due. That replica went on leading, and no partition logged a verdict until the disk worked again. `status` said that all was led.

**Cause.** The thread that looks for a stuck leader also saves snapshots and reads the archive. Once it waited for the disk, nobody ended the term, and heartbeats kept the followers from standing.

**Fix.** That check has a thread of its own, which touches no file.

**Test.** `JournalTest.aLeaderWhoseDiskHangsWhileItSavesASnapshotStepsDown`.

**Cost.** One more thread for each replica, which wakes five times a second.
