# A restore missed an old cluster that had moved

Found by a model that worked on restores after e2d2d397, by reading.

**How it showed.** After a backup, all processes got other ports. `restore` exited with 0 while they ran.

**Cause.** It called only the addresses in the chosen backup.

**Fix.** It also calls those of the newest backup, and of the deployment file in the old cluster's folder, or in the folder that `--tokens` points into. If it cannot read one of these, it says so.

**Test.** `BackupTest.aRestoreLooksForTheOldClusterWhereItHasMovedSinceTheBackup`.

**Cost.** `--gone` may have to name machines that came after the backup. If every process has moved and no later file is at hand, nothing says where to look.
