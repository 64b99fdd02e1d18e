# One control log

**Problem.** Partitions agreed on the rules among themselves, and any of them could be put back from a copy without a word. So each needed a promise from all
the others every second, and one absent partition stopped every verdict within four seconds (P22). A declaration could be undone, so nodes held a lease on it (P30).
Mending a partition that had gone back needed journals that might be trimmed (W39, H44, W48).

Grants have since become [short, and are no longer given back](bugs/u10-grants-that-hold-in-a-copy.md).

**Choice.** One Raft group holds the versions and grants epochs. A log that has gone back halts, and is not mended. [journal/mechanisms/control-log.md](mechanisms/control-log.md) has the protocol.
The options below were weighed, not built, unless a figure or a failure is given.

| question | options | chosen, and why |
| --- | --- | --- |
| how far ahead to grant | five seconds and never give back, as the old promises did; or far ahead, and recall for a change | a minute, with recall. Five seconds would only move P22 to the control log. The price: a promise stayed true in any copy, but giving back does not. A partition that is put back with its memory and its nodes can log under old rules until it hears from the control log. U10 had closed that case |
| one limit, or one for each partition | one number is simpler | one for each. With one number, an absent partition must be taken to hold the newest, so every change would start a minute late for as long as it is away. Its own grant stops growing |
| log the recall | a record that opens a change needs one that aborts it | not logged. "This grant is used only before epoch e" stays true, so any leader may use it or ignore it |
| how hubs reach it | as a participant on the monitoring links; or by calls | calls, whose answers wait for news. Participants' numbers name folders and will change when nodes can be added, and monitors need only one more argument |
| its seats | a new field of the deployment file; or derived | derived from the sites, so old files need no edit. The founding record holds them, and a leader with other seats grants nothing |
| who decides that a partition is behind | the control leader, from a report; or the partition | the partition, by passing "you have confirmed n" through its own log. A late report, or one of a deposed hub, looks just like a loss |
| the tail of an old log | convert it at the first start; or replay it | replay. The old protocol decided when records were held back, and so the order of verdicts and the leaders' checksums. It costs two small classes |

**What the models showed.** `grant.pml` holds in 615,046 states, with two partitions, three epochs and three versions. It fails if giving back is not logged, if a report about
an earlier grant is believed, if a grant is taken twice or without its version, or if an absent partition is left out.

`loss.pml` holds in 75,427 states. The plan had been that only instances which could have been decided before the cut are given up. That is wrong: a grant bounds the epoch of an
instance, and not of the events that decide it, so one with a later deadline may have had its verdict too. Every instance of an epoch before the cut must be given up, or else grants must
bound what is read as well. A cut at the last report fails too, and so does granting to the old incarnation.

**Wrong guesses.**

- Counting every command of a partition as progress. A cold hub that restarts often while the control log is away would then count its way past a small loss. Questions are not counted.
- That the control log and the partitions could vouch for each other. They share processes, so they are copied and lost together. Hence the mark in every process's folder.
- That seed 10,254 of `HostileInputTest`, which went from 81 s to 218 against a limit of 180, showed a slower recovery. With 30 draws of which packets are lost, it took
  55 to 274 s before the change (median 142, 7 over the limit) and 33 to 263 s after (median 152, 8 over). The test now limits the median of nine draws.
- That the cut of an accepted loss could live in the control log alone. If that was lost later, readers were no longer told. The partition keeps it too.

**The fault check,** on four cores that were 100% busy. `amend --rivals` (seed 642427), `restore-log-rules` (214420) and `restore-partition` (328695) gave no wrong, second or missing verdict, and all three
failed for lateness. The first was up to 8.8 s late in its cold start, beside a build. The others took 6.5 s and over 13 s, against a limit of 5, to catch up on the minute or more for which the log had halted.
That is open. An earlier run of seed 214420 also failed because the scenario still took its change of rules to be undone.

## On cores that nothing else used

| run | result |
| --- | --- |
| `amend --rivals`, another seed, six cores | every promise held |
| `restore-partition --nodes 5 --crowded`, seed 94599, four cores | every promise held. With a load of over 100 on the machine, the same seed had failed `recovers` and three checks of lateness |
| `storm --hurried --sites 3 --nodes 12`, seed 814239, eight cores | every promise held |
| `restore-log-rules`, seed 214420, with eight nodes and six log processes | **failed**: the log halted, but for 120 s not every process answered a read with 503 |

The check had not recorded those answers. A read learnt of the halt only after it had tried every partition's replicas, so it is now refused before that. The check now records the answers,
and requires each to say that the log has halted. With that the same seed held. `restore-partition` then failed, since readers of a halted partition were told only that it had no leader. They now get the reason. Seeds 642427 and 328695 have not been run again as they first were, so their lateness is not explained.

The full test run found two more windows. For up to a second after `accept-loss`, a process served verdicts without naming the loss. And a partition that was put back to just before a change
of rules did not halt, since the change could be logged before the partition's count was. Reads now ask the control log, and a change logs the counts that it rests on.

The restore scenarios are still weaker than they could be. They keep no read from between the restart and the halt, do not check what the restored log holds before they replace it, and try no rival change against it.

`bench` with 40 nodes, 200,000 events a second and 5,000 rules (seed 8123, 28 cores, one run) gave 33 million verdicts with none wrong, a p99 of 271 ms and at most 372, on 7.5 cores.
On 15 cores its 43 processes were still rehearsing when the time to start ran out. On 11 a busy node's JVM refused an option that only the start-up cache's options unlocked, which is mended.
