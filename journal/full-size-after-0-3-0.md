# Full size after 0.3.0

## The questions

One machine cannot hold 424 processes under the full load, and has no distance between its sites. So these need forty.

1. **Before the work on backlogs: what do the busiest processes do under Meridian, `orders` and a searching workload, and during a start?** The last runs of `orders` have no profile.
2. **With a window at owners and one frontier for a group, does a searching workload give every verdict, and how soon after its load?** The simulator has no handshakes, collectors or starved machines.
3. **What do the cheaper saves, the shorter waits and the quicker start gain, on the same machines?**

## The answer

**Backlogs now drain, and the start takes a quarter to two fifths of the time. No target of delay or cores is met.** Each searching run from `3af6a41c` on gave every verdict, and all were right. Before, none had been seen to finish.

The method is that of [the earlier table](where-the-time-goes.md#method), and so are the limits. The full load met each cluster a few seconds after its drivers were ready, with no ramp. Folders' verdicts were checked by the checksum of an independent evaluator.
**Each figure is from one run, and the machines decide more than the build does.** The hosts took up to 4.9 of one machine's eight cores. *Before* is `8652565d` and *after* is `929a2096`, one after the other on the same machines. [The reports](results/929a2096) are kept without their lists of processes.

| | target | before | after | cores that the hosts took |
| --- | --- | --- | --- | --- |
| `random` 91006 on 320 cores: all verdicts, after the load's end | 15 s | not run; [a third never came](where-the-time-goes.md#the-release) | 109 s | 49 |
| the fresh seed 93117 | 15 s | not run | 157 s | 33 |
| `orders` on 320 cores: typical; slowest 1% | 2 s for the second | 3.1 s; over 122 s, with 2% missing 121 s after the load | 6.1 s; 91 s, with none missing | 48 and 50 |
| `orders` on 200 cores: the slowest 1% of saves | 1 s | not run | 11.6 s, with 10 cores idle | 22 |
| Meridian on 200 cores: typical; slowest 1%; cores | 0.25 s; 0.5 s; 65 | 0.64 s; 56 s; 109 | 0.60 s; 66 s; 113 | 29 and 29 |
| the same: the slowest 1% of saves | | 5.1 s | 2.0 s | |
| the same: bytes; total share | 10% for the first | 8.9%; 61% | 9.2%; 76% | |
| the same: launch until it serves | 60 s, and on time | 226 s | 94 s. On eight cores a machine, 46 s against 178 | |
| the least rate for a tenth of the messages | 250 | 2,500 | [no gain](what-a-wait-is-worth.md) | |

The times after the load include the 2 s for which drivers linger. On better machines, whose hosts took 15 cores, Meridian at `4799d7ba` served after 62 s and was late for 14 s more. Its typical verdict then took about 0.31 s and its slowest 1% about 0.7, on 100 cores. The older build was not run there.

## Where the time goes

A machine's figure is that of its slowest node. Each cell has before, and then after.

| Meridian | the limit | half of the machines | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| launch until its processes listen, s | 14 | 131, 43 | 173, 61 | 223, 91 | a slower machine, we infer |
| a typical save, ms | 40 | 151, 135 | 1,023, 463 | 34,815, 10,239 | a busy node on a starved machine |
| a typical verdict, s | [0.15](what-a-wait-is-worth.md) | 22, 1.3 | 28, 16 | 49, 57 | the same: the second busiest region, both times |
| the slowest 1%, s | 0.15 | 43, 37 | 47, 39 | 63, 82 | waiting for such a settler |

| after: a typical verdict, s | half of the machines | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- |
| `random` 91006 | 33 | 43 | 94 | more work: the busiest node. From second 27 all waited, we infer for a member whose saves were 30 s behind on a machine that lost four cores |
| `orders` | 26 | 61 | 90 | more work: one of the busiest nodes |

| cores, from second 20 of the load | Meridian before | after | `orders` before | after | `random` 91006 after |
| --- | --- | --- | --- | --- | --- |
| monitors and routers | 34 | 36 | 65 | 71 | 79 |
| replication | 44 | 42 | 50 | 46 | 45 |
| links and handshakes | 9 | 10 | 30 | 33 | 22 |
| clients | 9 | 9 | 9 | 8 | 8 |
| compilers, collectors and other threads | 12 | 13 | 27 | 33 | 23 |
| the kernel and the tunnels | 14 | 15 | 20 | 22 | 20 |
| the hosts | 29 | 29 | 48 | 50 | 49 |
| idle, with or without a disk at work | 48 | 47 | 70 | 56 | 75 |
| threads that wait for a core, on the median machine | 9 | 9 | 11 | 13 | 9 |

In the first 20 s compilers take 38 cores where they took 14, since quiet processes no longer rehearse.

## The way there

Each row is `random` 91006, with 247 million verdicts, on other machines than the row before, but for the last two.

| build | what it had gained | result | what the profiles showed |
| --- | --- | --- | --- |
| `841940d7` | [the window](a-window-for-searches.md), a router that shares out time, [one frontier](one-frontier-for-a-group.md) | 79 million, 121 s after the load | routers forwarded late rows to every member, and keepers' searches were quadratic |
| `2a08b0a7` | [feeds of the past in passes](a-router-that-is-behind.md) | 85 million | the passes thrashed, since each owner's window stood at another epoch. The simulator had hidden that with ample rooms |
| `c766b575` | keys are kept for the latest owner, and passes go lowest first | all but 0.15 million, after 81 s | hubs' threads waited for a core longer than they ran |
| `3af6a41c` | a replaced router drops its feeds | all, after 78 s. The typical one took 47 s | each hub had one full lane |
| the same | hubs have their machines to themselves | all, after 89 s. The typical one took 7.6 s | the busiest node was last |

So `place` now keeps up to 35% of a partition's cost for its hub, and not 12%, by the share of its sample that begins searches. **That rests on one pair of runs,** and the final run with it had a typical verdict of 33 s. The busiest node has more neighbours that way, and ended 11 s later.

## On one machine

Three runs each, alternately, on 32 cores. Every verdict was right. The host disturbed the first run of Meridian before, and was busier during the runs of `random` after.

| | Meridian before | after | `random` 94412 before | after |
| --- | --- | --- | --- | --- |
| typical verdict, ms | 160, 102, 106 | 78, 78, 77 | 231, 245, 224 | 202, 199, 198 |
| slowest 1%, ms | 514, 225, 230 | 247, 245, 247 | 382, 383, 351 | 381, 596, 359 |
| slowest 1% of saves, ms | 211, 30, 32 | 38, 40, 42 | 62, 66, 46 | 70, 82, 65 |
| cores | 9.3, 8.2, 8.5 | 9.4, 9.3, 9.2 | 12.6, 13.6, 10.6 | 14.1, 14.0, 13.6 |
| bytes, % | 6.2, 6.0, 6.1 | 6.5, 6.5, 6.4 | 40, 40, 34 | 39, 40, 36 |
| total share, % | 57, 57, 57 | 58, 57, 57 | 119, 119, 113 | 147, 146, 123 |
| messages, % | 2.6, 2.5, 2.5 | 2.8, 2.8, 2.8 | 3.0, 3.0, 2.5 | 3.1, 3.1, 2.7 |

Meridian had 40 nodes, 200,000 events a second and 5,000 rules for 30 s, with seed 94411. The other had 24 nodes, 150,000 events a second and 1,000 rules. We did not divide the extra cores between colder code and more packets.

## What stands in the way

| obstacle | the measurement | what might remove it |
| --- | --- | --- |
| A busy thread gets no more of a full machine than an idle node's does | the busiest monitors waited for a core a third to nine tenths as long as they ran, with a fifth of all cores idle | machines of their own for the busiest nodes, or a lower priority for quiet processes. Neither was tried |
| The serial part of [the busiest node's step](a-busy-node-at-full-size.md) | it cleared 270,000 instances a second on an idle machine, and makes about as many | a larger share for an owner whose settler is behind, and evaluations on workers |
| Routers tell each batch of each late member | about 30% of a router's thread | one coverage for all batches. [Telling silence less often](fewer-sweeps.patch) saved 7% of the visits and no simulated time |
| Replication costs for each batch | about 31 of its 44 cores, with no hot spot | several nodes in one process |
| A verdict needs a save and two commits across sites | [268 ms with no waits at all](what-a-wait-is-worth.md) | a checksum that needs no second commit |
