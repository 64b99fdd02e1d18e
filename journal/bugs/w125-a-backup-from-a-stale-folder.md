# W125: a backup from a stale folder left out a node

Found by a model that tested backups at e2d2d397.

**How it showed.** A backup from a copy of the cluster's folder that predated an added node was called whole, and lacked 100 of 101 holds.

**Cause.** The command took the list of groups, the tokens and `sources.json` from its own folder. The cluster's digest covers none of those changes.

**Fix.** Each process says how many nodes and moves it knows of, and gives digests of the two files. The backup is refused if any knows more, or no leader has the same file.

**Test.** `BackupTest.aStaleCopyOfTheClustersFolderIsRefused`, for the tokens and an added node.

**Cost.** No backup is made between changing one of those files and copying it to a machine. A cluster of 0.2.0 must be backed up by the command of 0.2.0.
