# P8: verdicts miss five epochs on real processes

**Still open.** Verdicts miss five epochs for want of processor time: in the first 15 seconds of a cold start with under a core for each process, while catching up on busy cores, for some seconds when a stand-in hands its lead back, when a monitor [compiles an old version again](../../docs/limits.md#rules), when a rule looks back over more events than `history_events` or [further than the past of states that fits](h27-a-node-had-no-room-for-its-states-past.md), and whenever a node's one monitor thread is full, at about 100,000 events a second on irregular workloads. They are also late, by a few epochs, at a node whose ledger leaps ahead just as the rules change. A way round: wait for `/healthz` before sending.

Found by the review of `79f4c43`.

**Partly fixed.** A process no longer says that it serves before its monitors are ready. A lead is no longer handed back in the first seconds of load, or while its monitor catches up. What is left is want of processor time.

**How it showed.** At `79f4c43`: up to 2.3 s just after a start, 608 ms later on, and 1.2 to 145 s at full size. H8, H19 and W3 were part of it, and are fixed.

## Serving too early: fixed

**Cause.** `/healthz` gave 200, and so `up` announced the cluster, as soon as Raft led. A monitor is made only then. It had yet to compile its rules and take its lease, which waits for the
partitions to compare their versions. Links to the hubs were dialled by a chore up to a second later. The first epochs waited for all that.

**Fix.** After a start, `Host.serving` waits until the rules are compiled. It then waits for up to 5 s until its monitors have their leases and its links to the hubs are up. That wait
is bounded because a node can save batches while the log is away. Ingest is not refused meanwhile, so a ledger that does not wait for `/healthz` can still have late verdicts.

Four nodes and the log on four cores, with 800 events a second from the moment that `up` announced them. These are the longest delays of two runs each.

| rules | before | after |
| --- | --- | --- |
| 3 | 708 and 567 ms | 389 and 275 ms |
| 5,003 | 1,980 and 2,334 ms | 397 and 405 ms |

**Test.** `ServerTest.aNewProcessServesOnlyOnceItsMonitorHasItsLease`.

**Cost.** A start is announced later, by as much as the first verdicts were late. A process that starts while the log, or a hub's first seat, is away gives 503 on `/healthz` for 5 s longer.

## A lead that was handed back too early: fixed

**How it showed.** In the fault check, verdicts took 6 to 12 s just after a cold start or a restart, with every node healthy. Each time a stand-in had won an election, and gave the lead back 5 s later.

**Causes.**

- Seat 0's head start of 1.8 s was counted from before the gate had opened, so little or none of it was left. Stand-ins often won the first election.
- `/healthz` waited 5 s for the lead, and a hand-back takes a little longer. So the load came just before the new monitor did.
- A stand-in handed back in the midst of catching up, and its successor began that work again.

**Fix.** `HeadStart` counts from the opening of the gate, lasts 6 s, applies only if seat 0 could win, and ends when any leader is heard or seat 0 stops answering. `SettlingIn` waits up to 10 s for the lead, and only then begins its 5 s.
`Succession` leaves the lead with a stand-in whose monitor says that it is catching up, for the first minute of its term. The gate and the votes are as they were.

The failed seeds were run again on four cores. Seat 0 won all 98 first elections of 13 starts. These are the longest waits while all was healthy, where 5 s are allowed.

| run | before | after |
| --- | --- | --- |
| `partition` 447932 | 6.9 s | 1.5 s |
| `hubs` 241602 | 6.9 s | 2.9 s |
| `disk` 637818 | 5.8 s | 1.2 s |
| `crash` 200063 | 6.9 s | 3.0 s |
| `storm-routers` 172997 | 6.8 s | 2.5 s |
| `log-outage` with local journals, 5151 | 7.6 s | 3.9 s |
| `relapse` 457188 | 7.6 s | **5.8 s**, while catching up after a first seat of the log had come back in fits. The head start was then made to end when seat 0 stops answering, and the next run took 3.6 s, though it struck another process |
| `amend-rivals` 615593 | 9.9 s | **6.3 s** |
| `storm` 847428 | 11.6 s | **15.4 s** |

**Tests.** `HeadStartTest`, `SettlingInTest`, `SuccessionTest` and `HubRecoveryTest.theHubAndItsNodesSayThatTheyAreCatchingUpOnlyWhileTheyAre`. They check the decisions, in virtual time.

**Cost.** If seat 0 answers at a start but does not get elected, its group waits 6 s, where it waited up to 1.8. A process whose lead stays with a stand-in gives 503 on `/healthz` for 10 s, where it gave it for 5.
A stand-in that is behind only because its process leads two nodes may keep the lead for 55 s longer.

## Still open

All these runs had four cores, which the drivers shared.

| case | delay | cause |
| --- | --- | --- |
| the fault check's `calm --timed --nodes 5 --rate 400 --crowded`, seed 688040 | 33 verdicts late, by up to 0.21 s. Without the wait for `/healthz`, 242 by up to 0.52 s. A later run had 48, by up to 0.3 s, with no hand-back | Eight new JVMs load and compile their code, with the cores 88% busy. Saving the first batches alone takes up to 350 ms. Only a deployment with a busy node rehearses |
| Meridian on 5 nodes at 2,000 events a second | up to 690 ms in the first 2 s, and under 450 from then on | The same. It takes 3.2 to 3.5 cores in those seconds, and 1.8 later |
| `orders` and `grid` on 12 nodes at 1,200 events a second | up to 2.4 s at first, and about 600 ms after 10 s | Fifteen JVMs take 3.6 cores, however few the events. These workloads have no smaller size, so none was measured with cores to spare |
| a look-back of a day, over 8.6 million events | 3 to 6 s, for that rule alone | That is more than `history_events`, and the journal has no index. The settler uses a whole core, and we infer that it passes over the whole day again and again for new keys. That would begin where a window holds over 4 million events of one type: 46 a second, for a day |
| a node's one monitor thread is full | without bound | It begins at about 100,000 events a second on irregular workloads |
| the fault check's `amend-rivals` 615593 and `storm` 847428 | 6.3 and 7.7 s after a cold start with no hand-back, and 15 s after the storm, where 5 are allowed | Twelve and fourteen processes fill the cores. In `amend-rivals` all four regions were late alike. After the storm, the slowest node had a backlog of 70 s, and the next had just been handed back |

So a cold start seems to need about half a core for each process, or a rehearsal. Rehearsing everywhere would cost each process 15 s of a core at its first start.

A hand-back still starts a new monitor, which costs what a takeover does: 1 to 3 s for the verdicts that need it, and over 10 s on full cores. A monitor that is warmed up before it leads was not tried.

**Test.** `DelayAndTrafficTest.verdictsAreOnTimeThroughABurstThatFillsANodesThread` is expected to fail. It shows only the want of processor time.
The few late runs of the healthy simulator had [another cause](p18-an-old-obligation-waited-behind-a-fresh-one.md), which is fixed. It also [left out a commit](p8-the-commit-that-the-simulator-left-out.md).
