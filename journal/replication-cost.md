# What an append costs

**Problem.** At full size 400 journals append ten times a second, and must leave most of 60 cores to monitoring. With
`journal: local` every byte that the verdict log copies counts against the tenth. The design's trial of Ratis on its own
transports had measured 190 to 330 bytes of overhead an append.

**What was chosen.** Ratis keeps the elections, the log files and the commit rule. Three of its extension points are ours.

- *The transport.* Its messages go over Obligo's links: one TLS set-up, one byte count, and a place for the gate.
- *The appender.* The plan was to keep Ratis's and wrap its calls. Reading it showed that the wrapper would have had to
  lower a match index, stop a busy loop while a follower is down, and fake the snapshot transfer, and that its wake-up
  signal is forgotten if it comes just before the wait. `Sender` does these directly. The wrapper was not built.
- *The metrics*, which nobody read.

A request leaves out ids, commit infos and client ids. A success is an empty reply. There are no metadata entries and no
commit notices, and at ten appends a second no heartbeats. Releases of old epochs ride on batches.

**Measured** with `StorageBenchmark`: all replicas in one JVM, a real disk, no sockets, on a machine busy with other work.
Times therefore vary from run to run, and counts do not. Ten journals of three replicas, 15,015 bytes every 100 ms:

| | messages an append | bytes beyond the two copies | CPU an append, all three | acknowledged p50, p99 |
| --- | --- | --- | --- | --- |
| C1 only | 4.00 | 44 | 2.17 ms | 5.6, 21.8 ms |
| C1 only, with Ratis's metrics, at the same time | 4.00 | 44 | 2.47 ms | 5.8, 56.1 ms |
| C1 only, another run | 4.00 | 44 | 3.11 ms | 2.7, 27.3 ms |
| with C2, 20 to 40 s after the start | 4.00 | 44 | 4.81 ms | 2.3, 32.1 ms |

So full size comes to 16,000 messages a second and 9 to 12 cores, before sockets and TLS. A third of that is the thread that
writes and syncs. A replica has about 11 threads, since each has a Ratis server to itself; that is the price of
restarting one replica without the others.

**Gathering proposals.** One partition, a million verdicts a second in 500 proposals, with a register that does no work:

| least time between entries | messages a second | commit p50 | cores, all three |
| --- | --- | --- | --- |
| 5 ms (one run) | 676 | 5.8 ms | 0.80 |
| **20 ms** (eleven runs) | 186 to 199 | 13 to 16 ms | 0.39 to 0.51 |

Nine milliseconds out of 500 buy less than a third of the packets. The p99 was 27 to 90 ms at 20 ms, and 37 at 5.

**Failover**, from cutting off the leader to the next acknowledgement, 30 times: median 964 ms, worst 1,473 ms.

**What went wrong.** A leader that commits nothing for 3 s steps down, because Ratis checks its majority only when idle.
The first version counted from before the tenure began, so a new leader with a command waiting resigned at once, in three of
four starts of the benchmark. It was first put down to the busy machine, and it vanished with verbose logging. Every lost
lead now logs its reason, which found it in one run.

**Still so.** Ratis also steps down after 900 ms without an answer, which cannot be set apart from the election timeout. A
machine that stalls for a second therefore costs elections, and each restarts a monitor. One later run of the benchmark lost its lead
with twice as many runnable threads as cores; its log was off, so that this was the reason is a guess.
