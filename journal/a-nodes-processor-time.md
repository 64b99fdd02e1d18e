# A node's processor time

**Problem.** At full size on 80 four-core machines, `grid` and `orders` collapsed, first at the busiest nodes' monitor threads. Those took 30 to 35
microseconds an event, and quiet nodes, which have only the quick compiler (C1), took 70 to 100. Nodes are skewed: the busiest has 80,000 to 120,000
events a second, and one thread. The aim was 0.7 of a core for any node's monitor, and about 40 cores for all.

**The aim is missed for `ads` and `orders`.** These are the busiest monitor threads at full size, in replays on a busy machine. Real machines are not in this table.

| workload | events a second | microseconds an event | cores | commit |
| --- | --- | --- | --- | --- |
| `ads` | 81,000 | 12.0 | 0.97 | 5bddbe8 |
| `orders`, a service and a gateway | 121,000 and 60,000 | 6.6 and 13.2 | 0.80 each | 5bddbe8 |
| `parcels` | 89,000 | 7.0 | 0.62 | about 0d13c1c, epochs 20 to 38 |
| `random` | 66,000 | 9.0 | 0.60 | the same |
| `random-addressed` | 80,000 | 7.6 | 0.60 | the same |
| `grid` | 110,000 | 3.6 to 4.6 | 0.40 to 0.50 | just before 0d13c1c |

Quiet nodes under C1 took 17 microseconds an event on `orders` and 22 on `ads` at 5bddbe8, with the machine at its busiest. That sample of `ads` has other nodes than
the one below, and its hubs had been split into four routers each, so the two do not compare. In the simulator, with C2, all monitors and the log's state machines together
took 42 cores on `ads` and 30 on `orders`, of which the hubs had 17 and 7. Where the same inputs could be replayed, the changes since 585fb02 gave 10 to 20%.

## How it was measured

A full-size run in the simulator takes minutes, and its times are of 400 monitors that share the caches. So we recorded every node's inputs in one
checked run of 80 epochs (seed 1), and replayed single nodes through a `NodeMonitor`, timing the second half. A hash of the packets that it sent showed
whether a change had altered its behaviour. The replay is not part of the repository.

The machine was a 32-core AMD EPYC with other work on nearly every core. The same replay differed by up to 30% from run to run, so the smaller changes were
compared with both builds in one JVM, an epoch at a time in turn. Times are the thread's, without the collector. G1's pauses were a further 5 to 12% of the
clock at the busiest nodes. Quiet nodes were replayed eleven at a time in turn, each with its own compiled rules, so that their caches were cold as in life.

## What was changed

| design | commit | what it gave |
| --- | --- | --- |
| **Flat code.** Progression walked a tree of objects that had left the cache since the last epoch. Most rules are now one array of numbers, judged on bitmaps of epochs, and a new group that can only wait gets no first turn | 2fe3385 | not measured apart. About 1% of the turns of instances at the busiest nodes of `orders` and `grid` now need progression proper |
| One queue for all that waits on a source's watermarks, in place of one for each set of nodes | 80fdf8a | not measured apart |
| **A group's watermarks as a few distinct pairs.** A rule that counts nodes visited every exception, with a binary search, at each turn and each watermark. It was also woken by any member's progress, where only the slowest members and those with matches can matter | 0d13c1c | with the coder's own loop for lengths (597c97a): `ads` 12.8 to 11.5 microseconds at its busiest node, and 10.0 to 8.3 at quiet ones |
| **A long rule is not a costly one.** One broad rule of three nested parts passed its allowance at the busiest gateway of `orders`, by volume alone. Each of its instances then took a turn of its own in the slow queue: 1.5 for each event | 6dbef78 | 14.0 microseconds there before, and 10.6 to 13.2 in later runs, with the other changes |
| Fewer stores of references in old objects, equal texts shared within a batch, and a shortcut for one node | 0d13c1c, ddf9ff4 | 5% on `orders`, 3.5% on `grid`, 1% under C1 |
| Joins whose keys never repeat are only sampled for sharing | 0d13c1c | its part of the profile was about 2%. It costs 0.1% in bytes on `grid` with 100 nodes |
| **Fewer templates.** Rules of `orders` merged into tens of thousands, and a tenth or more of the obligations in the first eight seconds had to spell theirs out | 7d3676e | with 100 nodes: `orders` 11.49 to 11.35 bytes an event and 3.5% less time, `ads` 15.14 to 15.00, `grid` 4.91 to 4.86, `parcels` the same |

Meridian's `bench-engine` gave 348,000 and 384,000 events a second on one core, just before 7d3676e and after d0c7842, on the same busy machine. The difference is
within the noise, and the aim of 500,000 is missed.

## What failed, or gave little

- **Avoiding the collector's barriers.** Profiles blamed a dozen stores for 1 or 2% each, and we reckoned on 8% from them alone. The time mostly turned
  up at the next read of a cold object.
- **Raising the work of an ordinary turn from 64 to 256 units** mended the broad rule, but let dense matches make a canary late in the simulator's hostile mode.
  So the allowance grows with the length of a rule's code instead.
- **Coarser templates still** (windows of at least 32 epochs ahead or 16 back, and no due epoch below 16) moved bytes by under 0.5% either way.
- **We looked for costs that grow with time,** in runs of 640 epochs on 32 nodes with checkpoints and full histories. The profiles were as in the short runs.
- **Other collectors.** At the busiest node of `orders`, in single runs: Parallel 5.6 microseconds, G1 6.2, generational Shenandoah 7.1. Parallel paused for twice as long as G1.
- **Deeper inlining under C1** gave nothing. C2 for quiet nodes gave a third (14.6 to 9.7 microseconds), once it had compiled.
- **Hashing a text's bytes and not its characters** would save 40 to 120 ns a text under C1 and nothing under C2. It changes every digest, so it was left.

## What is left

The profile is flat, and we take it to be bound by waits for memory; the machine has no counters to prove that. An event at a busy node of `orders` brings
about 1.2 obligations of its own, 1.1 from others and 1.4 turns. Coding messages takes 30 to 35%, turns 20 to 35%, starting instances 13 to 19%, the settler 8 to 20%
and records 5 to 10%. We know of no single change that gives over 5%. These were reckoned on paper, and not built:

- A second thread that finds triggers while the settler takes the epoch: 3 to 8% of the first thread's time. To code sessions on other threads would
  give up to a third, but both ends of a session schedule packets and end watches, which one thread owns today.
- Remembering what an instance comes to if nothing more matches, so that a watermark's turn judges nothing: about 7%.
- Letting a session forget an obligation that nothing reads. About two thirds of a busy owner's obligations are held only for their late answers, and the collector copies them.
- Sorting an epoch's keys into partitions once, where now each feed scans them all: up to 3% on `ads`.
- Coding decisions by the gaps between entries, and not by a bit for each open one: 2 or 3%, and as much at the log, for more bytes.
