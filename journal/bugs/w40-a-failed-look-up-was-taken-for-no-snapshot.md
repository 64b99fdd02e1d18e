# W40: a failed look-up was taken for "no snapshot", and a sound log was thrown away

Found by a tester of storage, on real processes with one system call made to fail.

**How it showed.** One `EIO` while a replica started made it set its whole log aside. With `journal: local`, the node's position went from 14,180 to 0, though no byte was damaged.

**Cause.** `Files.exists` is false for any error. With no snapshot, a trimmed log follows on from nothing, so it counted as damaged.

**Fix.** `DurableFiles.exists` is false only for "no such file". After any other error the replica starts again, and sets nothing aside. It is used wherever an absence makes Obligo drop, overwrite or pass over something:
snapshots, sealed files, a folder's owner, the marks of replaced machines, the deployment file, the authority, the bookmark of `alert`, and traces.

**Test.** `SalvageTest.aSnapshotThatCannotBeLookedUpIsNotTakenForAbsent`. The other uses have none of their own.

**Cost.** None.
