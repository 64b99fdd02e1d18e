# W303: a topic's older messages were read by a source's later settings

Found by a model that tested restores at 67d68aa7. Another showed it with no restore, by an unread backlog at `apply`.

**How it showed.** A producer moved to another form as the manual says. After a restore, 20 sales that had been `met` were `broken`, with no gap.

**Cause.** A node read every message by its newest settings. The change's gap ended where the node had read, which after a restore is the backup's offset.

**Fix.** A message is [read by the settings of its time](../reading-by-the-settings-of-its-time.md). That covers a backlog, a restore and the second reading after a lost site.

**Tests.** `FormerReadingTest`, and `SourceSimulatorTest.noRestoreOrChangeMakesASealOrAStateFalse`, which also demands that the time between a backup and a change is no gap.

**Cost.** A message from before a change is parsed once more for each change since. If the `lateness` was shortened, what is read of the time before that is a gap. No format has changed.
