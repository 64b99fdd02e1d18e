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
| a data folder with a replica of a partition | the loss of the control log too | a version that the partition had not heard of, and so has judged nothing by |

`restore` asks all that it can find, where it looks for the old tokens. Versions are chained by their ids, so it takes the longest history, and refuses if two differ. It reads the replicas' own files, so this works for a cluster that an earlier release ran.
The history is a snapshot of the control log, which spared a new format, and has a checksum and the log's incarnation.

It cannot tell that a witness is out of date, so it always says which version is the last that it found, and goes on. To refuse would stop documented restores after the worst disasters, and gain nothing where no record is left.

**A wrong guess.** We took the nodes of a version for a list of names. It has empty ones where the hubs' numbers lie, and the first test of an added node failed on that.

**What differs all the same.** An added node gets a new process, on the machine with the fewest.

**Tests.** `RestoredRulesTest`, and `BackupTest.aChangeThatIsAppliedAgainGivesTheSameVerdicts`, which was marked as failing.

## The partitions as witnesses

A partition logs each version before it takes any record under it. `LoggedVersions` reads them from the head of a replica's snapshot and from its commands, and applies nothing. Even an entry that is not committed will do, since the control log passes on only what it has committed itself.
A partition does not know its control log's incarnation, so that is taken from its process's `control-position`. If that file is lost too, `restore` says that it cannot use the folder.

A node's folder holds no version: its monitor hears of them anew at each start. The known issue had said otherwise, by a wrong guess.

## Abandoned rules

A version abandons a rule when an owner hears of it, which after a restore is at the start. So all that rule's instances between the backup and the change became `undecided`: 275 in [one run](checking-restores-moves-and-survivors.md#what-broke) that had been `met` or `broken`.
Which instances were open at the time depended on how far each monitor had come, and no record of that is left.

| option | why or why not |
| --- | --- |
| judge them by the events before the version's start, and give up the rest | closest to what happened. But an owner that was cut off from the log may have decided some by later events, and those would lose their verdicts |
| take the abandonment out of the version | its id is a digest of its text, and outlives the log |
| **mark the version as adopted, so that it abandons nothing** | chosen, and the only one that was built. The first release did the same when a partition got back a version that it had lost, so monitors knew the mark already |

**Cost.** Instances that were `undecided` before the restore now get the verdicts that the events prove. A rule that was abandoned for its load is a load again, until the operator repeats that; `restore` names it.
