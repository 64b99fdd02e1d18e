# H310: an exact writer that was taken out held its node for good

**Fixed.** A model found it at 67d68aa7.

**How it showed.** After a deploy took a writer out of the list, the node waited for it, and refused its last post. After a restore it waited for one that had ended since the backup.

**Cause.** A writer that had posted was waited for whether it was listed or not, since the next leader might have an older file. That stopped being possible for applied changes once a leader waited for its journal's settings.

**Fix.** A leader with applied settings gives up the writers that they do not list. Unless one has ended, the time from its last `until` to that moment is a gap, since it may have had more. Ended writers are forgotten, so seals no longer grow with each deploy. `WallClockWriter.close(last=True)` ends a writer with no gap.

A restart or a new copy also left a gap, though nothing had happened. Only the user knows that, and says so with `idle_since`. For a restart it must be the very time that `close` returned, so that a stale one excuses no crash. [A run file](../a-clean-stop.md) has since replaced that.

To have `apply` refuse would have left no way to give up a dead writer, and would not have helped after a restore.

**Cost.** A writer that is taken out while it runs is stopped, and leaves a gap.

**Tests.** `ExactWritersTest.aWriterThatIsTakenOutIsNotWaitedForAndLeavesAGapUnlessItHasEnded`, `PythonWritersTest.aWriterCanCloseForGood`.

## A writer that ended after the backup, and is still listed

A model's run of deploys and restores stalled on such a writer, and another repeated that on real processes. The restored node waits, `status` names the writer and the way out, and an `apply` without it ends the wait.

No design can end it alone. In one history the writer ends after the backup, and in another it runs on and cannot reach the restored cluster. The backup and all later requests are the same in both, and to seal would give false verdicts in the second. So [the manual](../../docs/backups.md#what-clients-see-afterwards) has the step, and `ExactWritersTest.aWriterWhoseEndARestoreHasLostIsWaitedForUntilItIsTakenOut` pins it.
