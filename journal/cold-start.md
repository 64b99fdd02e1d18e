# Starting at the full rate

**Problem.** A cluster that met its full load in its first epoch fell up to 48 s behind
([first-full-size-runs.md](first-full-size-runs.md), run 1). The slower machines were saturated by interpreting, compiling
and opening connections, and leaders changed some 200 times. A ramp of 440 epochs hid this, and cured nothing.

**What was done.**

- A process **rehearses** before its first start (6931a20): it backtests 60 epochs of made-up events against eight rules of
  its own, in memory. That took 2.0 s of CPU for a quiet process and 12.5 s for a busy one, most of it compiling. So it is
  done only in a deployment that has a busy node, with at most three processes to a core, and never at a restart.
- A heavy flow keeps to the hubs until its own connection is up (05d75f3), so no letter waits for a handshake.
- The benchmark's driver rehearses too, while it waits for the start.

**Measured.** `meridian` with the usual 40 epochs of warm-up and 40 s more, on virtual machines in four sites 40 ms apart. One run
each. The first two rows are the same build on the same 36 machines, and differ only in the processes' rehearsal.

| nodes | rehearsal | longest delay in seconds 0, 1, 2, 3, 4 (ms) | p99 in second 0 | cores in second 0 | RSS median, max (MiB) |
| --- | --- | --- | --- | --- | --- |
| 100 | no | 3,165, 3,102, 2,322, 1,846, 1,347 | 2,559 | 50 | 228, 660 |
| 100 | **yes** | 894, 510, 628, 613, 505 | 607 | 33 | 261, 859 |
| 400 | **yes** (b9e4e6f) | 3,059, 2,260, 1,260, 981, 745 | 671 | 136 | 253, 1,098 |
| 400, and 300 s more | **yes** (76849c6) | 1,487, 958, 695, 617, 523 | 671 | 136 | 253, 1,433 |

In the first run of 400 nodes, the worst of each of these seconds was on one of two machines that were 89% and 93% busy. From second 10 on, nothing took
over 500 ms. The fall from 48 s is not all the rehearsal's: the collector, the election of a busy leader and the detours
had also changed since run 1, and we did not run 400 nodes again without it.

**What was left.** The first five seconds still broke the promise, and ten did in two other runs ([delay-tail.md](delay-tail.md)). That rehearsal left
HTTP, TLS and Ratis cold.

## Rehearsing on real servers

100 nodes at 500,000 events a second, on the same 34 machines, one run each. The machines' speeds vary: the slowest of these was 70% busy even when
warm, which is worse than any above. A cell is the worst delay, in ms, of the verdicts that *arrived* in that second.

| before the start | second 1 | 2 | 4 | 6 | 8 | 10 | 12 | 16 | slowest machine ready after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a backtest in memory, as above | 994 | 1,830 | 3,474 | 2,384 | 3,555 | 1,977 | 1,642 | 3,537 | 24 s |
| the same, with an AOT cache and its method profiles, trained on real servers | 1,292 | 1,781 | 2,454 | 2,534 | 4,246 | 772 | 1,393 | 498 | 24 s |
| the same, with compiler threads at nice 8 | 1,638 | 1,846 | 3,298 | 4,480 | 6,012 | 6,148 | 1,250 | 3,581 | 22 s |
| **the cache, and a cluster of real servers in each JVM** | 584 | 1,327 | 2,826 | 424 | 406 | 425 | 476 | 400 | 73 s |

In the last two rows the drivers had also prepared their first 80 epochs before the start. So the last row's gain over the third is the rehearsal's.

- Java 25's cache holds classes and profiles, but no compiled code. Alone it changed little: a quiet region still used 19% of a core in the first 8 s,
  against 11% later. With real servers rehearsed it used 13%, and the median machine was 46% busy, against 62%.
- Making compilers yield did nothing good. On a saturated machine it only keeps the code slow for longer.
- The price is paid at a first start only: about 9 s of CPU for each process, and a median RSS of 283 MiB against 227. The cache took 12 to 32 s to make.
  It is kept because it makes the rehearsal affordable. Without it, and with 100 epochs, the slowest machine took 100 s (33e9745).
- That first try took its ports from the kernel, and 27 of 140 rehearsals lost one to another process. Free ports from our own ranges
  collided too. Each rehearsal now has a loopback address of its own, made from its pid.

On another 34 machines, with later code, the slowest was ready after 60 to 120 s, and four runs began before it was. So a rehearsal now stops after 35 s. With that the slowest
was ready after 122 s, the making of the cache included. **But the gain did not repeat:** verdicts were up to 6.4 s late, and some late until second 16, with the median machine 77% busy. Settlement nodes
compiled with a whole core, against 16% above. Earlier on those machines, `unaddressed` and `scattered` were late for 5 s, and local journals for 2. We could not tell apart the
machines' slowing, the later code, and one change of ours: in the row above, a busy process did the backtest as well, and now it sends more events through the real servers in its place.
Forbidding the optimising compiler its speculation (`PerMethodTrapLimit=0`) was tried in one of those runs, and changed less than the runs differed.

**What was left.** The first 2 to 16 seconds were late, by up to 6 s. In the first row one driver's subscriber got nothing for 17 s, while its
machine was saturated and the other drivers got their verdicts; we did not find why, and did not see it again.

**Not built then.** Rehearsing on the deployment's own rules needs events that trigger them. Lower compiler thresholds were not tried: the
machines that were late had no CPU to spare for more compiling.

**What failed.** We first compared on one shared machine, with 12 nodes. Two runs without a rehearsal had longest delays of
0.8 and 2.0 s, and two with it 1.9 and 11.8 s, while other work took the load average from 65 to 175. That measured the other work.

## What was being compiled

All the above guessed. This time we logged the compilers (`-XX:+LogCompilation`) of a region at 50,000 events a second, at `3f6b3a8`. In the first 10 s of load C2 worked
for 3.9 s, and **2.7 s of that was on methods that the rehearsal had compiled already**. About a hundred guesses had failed: 61 branches never taken before, and 39 classes never
seen. A failure throws away a whole method, with all that was copied into it, and the dearest were of 15 to 40 KB. And many were compiled twice: once for the loop that was running, and once whole.
A monitor's methods loop over an epoch, and are called ten times a second, while the JVM wants 600 calls before it compiles one whole.

So there were two levers: make compiling cheaper, and guess better.

### Cheaper

Four nodes and the log, seven JVMs on six cores of a shared machine, 160,000 events a second, the old rehearsal. One run each. The engine's speed is from `bench-engine`, all rows at once on different cores.

| settings | C2 in the first 8 s, all processes, % of a core | worst delay in the first 4 s, ms | engine, thousand events a second |
| --- | --- | --- | --- |
| the JVM's own | 300 | 1,535 | 335 |
| no guessing (`PerMethodTrapLimit=0`) | 295 | 2,559 | |
| less inlining of compiled code (`InlineSmallCode=800`) | 166 | 575 | |
| less inlining of every kind, no unrolling | 92 | 463 | 310 |
| the same, and no guessing | 78 | 479 | |
| still less | 47 | 431 | 315 |
| methods and not loops: no replacement on the stack, and whole methods after 20 calls | 104 | 463 | 355 |
| the same, with `InlineSmallCode=1000` | 76 | 447 | |
| the same, with less inlining of every kind | 36 | 415 | 286 |
| C1 alone | 0 | 399 | 238 |

- Forbidding guesses only makes every method larger. Compiling methods and not loops costs nothing. Less inlining costs 6 to 19%.
- **Chosen:** methods and not loops, though a loop of five million turns is still compiled where it runs; `InlineSmallCode=1000`; `FreqInlineSize=120`; and no loop predicates from profiles, which were
  the most common failed guess once the rehearsal was better. In a second trial the engine did 294 and 298 with the JVM's settings, 317 and 354 with methods and not loops, and 290 and 316 with
  `InlineSmallCode` as well. The last two settings were not timed on it.
- We tried to do without the limits on inlining, for the engine's sake. Then the rehearsal below did not finish in its time on these cores, and the region's C2 was back at 65%.
- Without the cache's method profiles (`-XX:-AOTReplayTraining`) the region's C2 was 63% against 102%, in one pair; plain runs range from 69 to 102. We did not follow that up.
- A lower priority for compilers was not tried again.

### Better guesses: the deployment's own rules (bded8a5)

"Needs events that trigger them" turned out to be 650 lines, in `cli/rehearsal`.

- A **miniature** moves the rules onto a cast of six nodes, taken in turn from each kind of node that the groups tell apart.
- A **story** is an event that triggers some rule, and the events that the triggered rules hope for, one of each type. It solves nothing. Values come from the rules' own constants.
- The **script** retells 1,500 stories with new keys, with bursts, heavy and thin flows, and states that move.
- Half the cast feeds pools and half is asked, since only the real load can say which pays. There are checkpoints, and a subscriber with a filter. No node is closed.

Its first version chose rules evenly. That gave 16 instances an event, where `meridian` has 2.6, and 7% broken. Rules are mostly about rare events, so stories with few instances are now told more often:
7 instances, and 2.5% broken. On the four other businesses, 0.3 to 7% of the decided instances are broken.

The same four nodes, with a region, a settlement node and a log process marked busy. Three pairs, alternately, `3f6b3a8` against 821b5d7:

| | before | after |
| --- | --- | --- |
| C2 in the first 8 s, % of a core: the region | 75, 94, 86 | 13, 6, 16 |
| the settlement node | 67, 67, 44 | 5, 8, 13 |
| the log process | 26, 25, 22 | 3, 7, 6 |
| worst delay in the first 4 s, ms | 543, 479, 639 | 431, 383, 447 |
| worst steady delay, which was in a burst, ms | 541, 1,291, 553 | 552, 493, 490 |
| all serve after, s | 22, 21, 20 | 39 (making the cache), 25, 27 |
| largest RSS, MiB | 754, 731, 757 | **1,155, 1,150, 1,083** |

At full size, one run of `unaddressed` at bfc27c2 took at most 607 ms in second 0 and 545 ms after the warm-up, against 3,951. C2 took 16 to 21% of a core in two log processes, against 50 and 101. That run also had
[cheaper subscriptions](filtering-subscriptions.md), and other work on the engine.

### What went wrong

- **The rehearsal became the peak of a quiet process's memory**: a median of 359 to 419 MiB at full size, against 283 under load. We blamed the heap, which did swell where pauses were long, but limiting its growth
  changed nothing, nor did rehearsing a tenth of the rules. It was the 18 replicas, with 300 threads and their buffers. A quiet process now rehearses two nodes and one partition. With two such to a core, the peak is
  256 to 293 MiB, against 368 and 373 (and 311 and 323 with the old rehearsal), and it takes 9 s of CPU against 15.
- **On one machine of 132 the cache's training run never ended**, and its log was lost. It did not exit if the rehearsal threw, which may be all there was to it. We could not make it happen again in 246 rehearsals on
  two cores. Now any rehearsal is abandoned after 60 s, and says where it was.

**What is left.** Some verdicts of the first seconds still take 500 to 700 ms at full size. A process that restarts does not rehearse, and new rules are not rehearsed. On a machine too slow to finish in 45 s, the rest is compiled under load.

## Serving in half a minute

At `299ac1fe`, 400 nodes served 150 s after their launch: each machine made a cache, and then its ten processes rehearsed together, of which 19 ended with no verdict at all.
Thirty seconds of five cores are 150 s of processor time, and ten plain starts take half of that. A quiet process's rehearsal takes 17 s to save 1.4.

**Does a cluster come on time within ten seconds if only busy processes rehearse, and briefly? And can its quiet processes afford the optimising compiler?** One machine that is otherwise busy cannot say.
Twelve machines of five cores, each as full as at full size, can.

**No.** These are one run each of Meridian with 120 nodes and 600,000 events a second. No variant made a cache, and every verdict was right.

| who rehearses, and for how long | all serve after | the load begins at | worst delay | the 99th percentile is under 3 s from |
| --- | --- | --- | --- | --- |
| busy processes, 18 s | 60 s | 40 s | 81 s | not within 100 s |
| busy processes, 40 s | 71 s | 80 s | 36 s | 45 s into the load |
| all, 50 s | over 101 s | 100 s | 31 s | 45 s into the load |

The first and last met their load before they served, so only the second shows a cold start alone. There the compilers took 12 of the 60 cores in the load's first 13 s.
From the launch until the backlog had cleared, each took 125 s or more, which is about what the full rehearsal takes. **The work of compiling is the same whenever it is done, so the rehearsal stays as it was.** ([That was wrong](a-start-without-waste.md): most of a rehearsal is not compiling.)

The floor is above the target. A plain start loads 10,000 classes, and took 6.5 s of processor time on a fast machine, a third of it for the rules. With no rehearsal, the slowest of these machines had its quiet processes listening after 38 s.
Ten JVMs on a machine compile the same code ten times, and Java 25 cannot share that. A cache of compiled code, or several nodes in a process, would.

One wait was needless: `obligo machine` first made the cache for `status` and the other commands, which left a machine three quarters idle for 8 to 12 s. It now does that in the background.

### The optimising compiler for quiet processes

Two clusters of Meridian, with 5 nodes and 20,000 events a second, ran at the same time on one busy machine. These are milliseconds a second for all eight processes, in one pair of runs.

| minute | quick compiler alone | both compilers | of which compiling |
| --- | --- | --- | --- |
| 1 | 2,183 | 3,064 | 1,260 |
| 3 | 1,775 | 1,899 | 340 |
| 5 | 1,634 | 1,629 | 316 |
| 7 | 1,707 | 1,378 | 159 |
| 9 | 1,493 | 1,097 | 57 |

So it costs about 25 s of processor time for each process, and after nine minutes saves over a quarter. A crowded machine still goes without: it is short of time in its first minute already, and a running JVM cannot be told to begin.
