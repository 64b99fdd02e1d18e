# Backups

**Problem.** No command made a backup, and a copy of a running cluster was torn ([W57](bugs/w57-a-torn-copy.md)). Groups depend on each other in both directions, so no order of copying is enough.
A verdict rests on journals' events, so journals must be the later copy. But a checkpoint or a store drops an instance once the log has its verdict, so those must be the earlier.
A partition holds grants of the control log, which in turn remembers how far the partition had come.

**Choice.** Hold back, for a moment, the commands that make the second kind of dependence. Cut the partitions, the journals and the control log in that order, and link the files.
The result is a state that slow disks and a crash could have left. [journal/mechanisms/storage.md](mechanisms/storage.md#backups) has the steps. The options below were weighed, not built, unless a result is given.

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

All runs were on four cores of a machine that other work kept busy, and each was made once.

| run | result |
| --- | --- |
| `BackupTest`: both cores, and local journals | the ledgers go on between the cuts. After a restore and 30 days of epochs, all 2,400 verdicts are there once |
| the same with no hold at all | all three fail. The logs show partitions that halt, since the control log has confirmed more than they hold. The journals' hold was not taken out by itself |
| the fault check's `backup`, seed 679675 | every promise held for 140,890 instances. While two backups ran, the longest wait after a proof was 0.44 s, against 0.33 s in later spells. The command shared the cores |
| `restore-log-rules`, seed 230786; `restore-partition`, seed 235170 | with the stricter checks, every promise held. The halted logs held exactly as many verdicts as their copies |

The first rival change that those two sent did not compile, so a sound control log refused it with 400, and `restore-partition` failed on that answer. With a rule that compiles, the same seeds held.

The manual's steps on six processes with TLS, on three loopback addresses, and restored on three others. The times include about a second to start Java, and the verdicts were the same after each restore.

| the backup holds | first backup | the next | with no `--rate` limit | `--verify` | `restore` |
| --- | --- | --- | --- | --- | --- |
| 0.1 MiB, old core | 2.9 s | 2.8 s | 2.2 s | 1.0 s | 1.6 s |
| 756 MiB in 1,031 files, new core | 11.9 s | 4.1 s, for 1.0 MiB | 8.5 s | 1.3 s | 4.1 s |
| 583 MiB with state stores, and 720,000 verdicts in the end | 10.8 s | 3.4 s, for 3.7 MiB | | 1.3 s | 3.0 s |

In the last, one broken verdict of each epoch was timed from the acknowledgement of its proof. The slowest took 42 ms in the 8 s before the backup, and 69 ms during it.

## What a review on real processes found

Each was reproduced by following the manual, and has a test that failed before its fix.

| what happened | why | what was chosen |
| --- | --- | --- |
| `backup srv` deleted `srv/files/report.txt`, and exited with 0 | a folder counted as one of backups if it had `backups/`, or only `files/`. Every backup then deletes the files that no manifest names | without a finished backup or our lock, the folder must be empty. Only files with names of our own making are deleted |
| `up` on the folder of a killed `restore` started a new, empty cluster, with the old tokens | a folder with no deployment file is a new one | every command refuses a folder that has the draft of that file |
| 419 false `broken` verdicts, when one of two services got the new addresses 85 s after the other | a source of `"any"` gave up its steady writers by the clock, though they could not yet know where it was | their silence counts from the first post after the loss. Ending that time as a gap was rejected: the writers' backlog would still come late, and late triggers are judged in the wrong epoch. It stores nothing new, so a new leader counts again |
| a trial with `--free-ports` wrote its verdict to the real topic, and the real sink then stopped at the trial's cursor | the manual only told the operator to take the sinks out | `--free-ports` takes them out |
| packed twice, a restored cluster started empty, and `status` showed nothing wrong | the first pack had moved the data, and empty disks everywhere look like a birth | a deployment with an `incarnation` is never new, so a control log that was never founded halts there. `pack` cannot refuse, since later packs rightly have no data |
| half of an unquoted password for Kafka stood in `status` and in the connector's log | Kafka's complaint about `sasl.jaas.config` quotes the word that it did not expect | that complaint is replaced by one that quotes nothing |

These held, once each, with a few events an epoch: backups into two folders at once, some killed, during 17 changes of the rules; three of them restored, and one of those backed up and restored again;
and restores of backups from after `lose-site`, both before and after the site's machines were replaced.

## What a restore cannot know

Only the chosen options were built.

**Who the writers of `"any"` are.** Waiting for steady writers left three ways to a false verdict: a writer that posts seldom, a steady one that comes over `max_lateness` after the first, and one that began after the backup.
To remember every writer would close the first two, but no backup can name the third. Only the operator knows, so the loss lasts until `skip`. The epochs stay open meanwhile, so a backlog lands in its own.
The wait is stored as a loss that ends in the year 9999, which every entry carries already. The price is one step, also after a copy to other disks at the same addresses, and a longer gap.

**What a sink had written.**

| option | why or why not |
| --- | --- |
| key the messages, and let Kafka compact them | consumers still see both |
| ask the log about the cursor in each message of the topic | a topic of rare alarms may have no message from before the backup. Nothing then says where to resume, or whether retention took any |
| put the sink's offsets in the backup | `backup` would need Kafka, and a copy by hand would have none |
| marks in a compacted topic: a cursor, and the topic's ends | chosen. The offsets prove that nothing is missing. Their keys are reused like the ticks of a ruler, so a year leaves about 550 |

The instances that were read back are saved too, since one can be logged again a month later, when the topic has long dropped it. Each mark names its lineage, or a new cluster on an old topic would leave out its own instances.
It also names its incarnation, or the sinks of the old cluster and the new would fence each other in turn.

**Whether the old cluster runs.** A closed port shows that a process has stopped. Silence is the same for a machine that has burnt and for one that is cut off with its ledgers, and no message can tell those apart, so that takes the operator's word.

| option | why not |
| --- | --- |
| stop the old cluster from `restore` | a backup holds no key or token, and a mistyped trial would end production |
| a lease from outside the cluster | it would fence without the operator, but ingest would stop whenever its grantor is away |
| the new cluster keeps calling the old addresses | they may be a stranger's by then, and it reaches only what `restore` could |
| clients compare incarnations | with TLS, a client that has the new authority cannot reach the old cluster. One that has only the old has nothing to compare |

## A sink took one event's verdict for another's

An epoch that an HTTP source had open at the backup is sealed again with other events, which moves their indexes. The sink knew instances by index alone, and so could leave out a verdict that its topic never got.

| way | verdict |
| --- | --- |
| order an epoch by arrival, so that saved events keep their indexes | no: events that are sent again would still take those of lost ones |
| write every verdict again that differs | no: each met instance that the gap covers would come twice |
| **compare triggers; and where a met verdict leaves none to compare, ask the source whether it sealed that epoch again** | built. An instance takes 64 bytes, up from 22. `InstancesTest` has the cases |

That first left out any verdict whose trigger the topic had in that epoch, at whatever index. So two events with equal fields counted as one, and the topic never got the second's verdict.

| way | verdict |
| --- | --- |
| count equal triggers, and let each old verdict stand for one new one | no: the counts would have to be saved with every cursor. And an event that was lost for good would still stand for an equal one that came later, whose index the topic then lacks |
| **leave a verdict out only if the index is the same too** | built. It stores nothing new, and one old verdict can stand for only one new one. The price is a repeat: an event that moved has a verdict under each of its indexes |

## Still open

- A change of rules that came after the backup cannot be made again at its first epoch.
- While a journal is away, only a [partial backup](bugs/no-backup-without-every-leader.md) can be made.
- A hold of 2 s must cover four rounds to every leader. That was tried with eight processes on one machine, and not with hundreds.
