# W126: after a restore, a sink wrote `broken` for an instance that it had as `met`

**Found by.** A model that tested backups at e2d2d397.

**How it showed.** A restore undid a change that had widened a window. The topic then had both verdicts for the instances that the change had saved.

**Cause.** A `met` verdict has no trigger to compare, and the sink supposed that only another event at that index could turn it into `broken`.

**Fix.** The sink saves the version of the rules with each instance. It writes `broken` after `met` only if the version is the same or unknown, or the source lost events in that epoch. Then it may be another event's.

**Test.** `InstancesTest.rulesThatARestoreHasUndoneGiveAMetInstanceNoSecondVerdict`.

**Cost.** Four bytes of heap for each instance that is read back. Entries of `TOPIC.history` gain `version`, and those without it are still read.

**Also considered.** A first version never wrote `broken` after `met` at a node without a topic. But a ledger may put other events into the epochs that a restore took back, and their alarms would have been lost.
