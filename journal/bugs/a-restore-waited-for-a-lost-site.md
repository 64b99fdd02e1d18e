# A restored cluster waited for its lost site

Suspected by a model that worked on backups after e2d2d397.

**How it showed.** A backup made after `lose-site` was restored on the other two sites. In 60 s no group elected a leader.

**Cause.** After a cold start a group waits for all its replicas, unless a mark in the process's folder says that one is lost. The backup had the control log's record, but no marks, and that log waited too.

**Fix.** The marks go into the control log's image. Every other process then hears of the loss from that log. An earlier backup has none, so `lose-site` must be repeated after its restore.

**Test.** `BackupTest.aClusterThatHadLostASiteIsRestoredWithoutIt`.

**Cost.** None.
