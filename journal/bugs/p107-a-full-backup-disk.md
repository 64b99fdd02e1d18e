# P107: a full backup disk was never freed

Found by a model that tested backups at e2d2d397.

**How it showed.** Once the disk was full, `backup` failed with any `--keep`.

**Cause.** Old backups, and the files of failed ones, were deleted only after a success.

**Fix.** They are deleted beforehand too. No backup goes then unless the newest is whole, and of this cluster.

**Test.** `BackupTest.aLowerKeepFreesTheDiskThoughNoBackupSucceeds`.

**Cost.** Lowering `--keep` reads the newest backup once more. The disk still needs room for one backup beyond those that are kept.
