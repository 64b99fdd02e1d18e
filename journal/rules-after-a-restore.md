# Rules after a restore

**Problem.** A change of the rules that came after a backup had to be applied again, and then started at another epoch. In `BackupTest` it had started at epoch 150, and after the restore at epoch 1. Events that were sent again got other verdicts, or none.
[No backup can know](bugs/a-rule-started-where-its-triggers-were-passed-over.md#restore-rules-since-fixed) of a later change, so it must come from elsewhere.

## Putting a version back

A version starts after all that was granted when it was made, and a grant is never taken back. So it also starts after all that the backup's control log has granted, and is a legal next record there.

| option | why or why not |
| --- | --- |
| `rules apply --at EPOCH` after the start | a topic's backlog is judged first, and an operator must copy the epochs right |
| a file that the control log's first leader enacts | the server would have to hold back all grants until then, and to know at each later start that this is done |
| **`restore` writes the control log's snapshot with the versions in it** | chosen, and the only one that was built. No running code changes. To each partition it is as if it had been away during those changes |

## Finding the versions

| witness | survives | misses |
| --- | --- | --- |
| a newer backup | the loss of everything else | changes after it |
| `rule-history.json`, which `rules apply --data` writes | the loss of all machines | changes over HTTP since the last `apply` |
| a data folder with a replica of the control log | the loss of the operator's folder | its very last command, which may not be committed |

`restore` asks all that it can find, where it looks for the old tokens. Versions are chained by their ids, so it takes the longest history, and refuses if two differ. It reads the replicas' own files, so this works for a cluster that an earlier release ran.
The history is a snapshot of the control log, which spared a new format, and has a checksum and the log's incarnation.

It cannot tell that a witness is out of date, so it always says which version is the last that it found, and goes on. To refuse would stop documented restores after the worst disasters, and gain nothing where no record is left.

**A wrong guess.** We took the nodes of a version for a list of names. It has empty ones where the hubs' numbers lie, and the first test of an added node failed on that.

**What differs all the same.** A version that abandons a rule takes effect when a partition hears of it, which is now at the start. So that rule's instances between the backup and the change are `undecided`. An added node gets a new process, on the machine with the fewest.

**Tests.** `RestoredRulesTest`, and `BackupTest.aChangeThatIsAppliedAgainGivesTheSameVerdicts`, which was marked as failing.

## Still open

Neither has a marked test.

- **An abandoned rule** gets `undecided` for instances that the events decide, and that had verdicts before the restore. To hold the abandonment back until its version starts would keep those. A way round: give `--without-later-rules`, and apply the change once the events have been sent again.
- **Each partition logs the versions too,** and monitors hear of them, but `restore` reads only the control log's folders.
