# Backups

**Problem.** No command made a backup, and a copy of a running cluster was torn ([W57](w57-a-torn-copy.md)). Groups depend on each other in both directions, so no order of copying is enough.
A verdict rests on journals' events, so journals must be the later copy. But a checkpoint or a store drops an instance once the log has its verdict, so those must be the earlier.
A partition holds grants of the control log, which in turn remembers how far the partition had come.

**Choice.** Hold back, for a moment, the commands that make the second kind of dependence. Cut the partitions, the journals and the control log in that order, and link the files.
The result is a state that slow disks and a crash could have left. [docs/storage.md](../docs/storage.md#backups) has the steps. The options below were weighed, not built, unless a result is given.

| question | options | chosen, and why |
| --- | --- | --- |
| how the copies fit | delete no row, obligation or answer until the copy ends, and have owners offer everything again after a restore; or hold commits while the cuts are chosen | the hold. It is the same for both cores and for the state store, needs no code in any monitor, and lasts for four rounds of requests in place of a whole copy. A restore is then a start after a crash, which every fault test already covers |
| the same, with no hold | take each journal's checkpoint from before the partitions' cuts, and only its batches from after | one checkpoint holds a node's part as an owner and as a settler. A's must then be later than B's, and B's later than A's |
| the control log | a record that resets what it has confirmed; or hold it too | hold it. No new record, and no state to model. The price is that a grant can wait, so a hold ends by itself after 2 s |
| keeping files | stop trimming for the whole copy; or hard links | links. A dead command then costs only disk, and for a minute |
| who is copied | leaders; or followers, to spare them | leaders. They must take part anyway, and a follower's log may be behind the cut |
| what is new | hash every file at the source; or a stamp | a stamp. A chunk's is its entry in the catalog, so it is the same at every replica. Other files go by process, name, length and time, and are copied again from a new leader |
| the incarnation | a record in the control log; or the deployment file | the file, as part of the cluster's digest, beside a new authority. An old process or folder is then refused before it can say anything |
| getting data to machines | each machine restores its own part; or `pack` moves it | `pack`. If an operator forgot the step on every machine, three empty disks of each group would make a new, empty cluster without a word. The price is room for all replicas in one place |

## Results

RESULTS

## Still open

- A restore cannot stop the old cluster, and a change of rules that came after the backup cannot be made again at its first epoch.
- A backup needs a leader for every group, so there is none while a site's journals are away.
- A hold of 2 s must cover four rounds to every leader. That was tried with 11 processes on one machine, and not with hundreds.
