# Irregular workloads on real machines

**Problem.** At `731214a`, `grid` and `orders` collapsed at full size on real machines, though the simulator kept up. This page is about what stood in
the way outside the monitor. [Results](results.md) has the final runs.

**Method.** Most trials were a quarter of full size: 100 nodes and 500,000 events a second on 80 cores in two sites, for 40 s from a cold start. That gives each hub
its full-size load, but not its 400 peers, and the busiest node about half its rate. Each row below is one run. The machines are virtual, and their
hosts are shared: one loop took from 0.55 to 1.4 s on different machines at the same moment, and a whole set could be 1.5 times slower than the last.
So only large differences mean anything. We read each thread's time on a core and waiting for one from `/proc`, and profiled with async-profiler.

## Memory

Touching a fresh page took 4 µs. G1 grows a heap inside a pause, and one pause that added 700 MiB took 1.4 s. `grid`, on 20 machines of four cores:

| heaps | worst delay | late until second | cores in the last 10 s |
| --- | --- | --- | --- |
| small and elastic; Shenandoah for a busy node | 20 s | 20 | 29 |
| the serial collector, touched at the start, and C2 everywhere | 12 s | 24 | 28 |
| the first row's collectors, touched at the start, on huge pages; a newer engine, and drivers on C1 | 2.6 s | 5 | 27 |
| **the same with G1 everywhere, and C1 after 12 calls** | 1.4 s | 2 | 21 |
| the same with Shenandoah everywhere | 5.3 s | 5 | 24 |

Shenandoah's barriers slowed a busy monitor by about a sixth, and its code took half as long again to compile. The serial collector paused for up to 0.95 s.
The price of the chosen row is memory: an ordinary process holds about 1 GiB from its start, where it held 300 MiB.

A hub with four routers then spent 0.9 of a core in G1 on `ads`, a third of it refining cards, and the median delay was 930 ms. With the parallel collector it was 416 ms, and
with G1, no concurrent refinement and a young space of 1,200 MiB, 398 ms. The parallel collector would stop for a full collection every minute, and that young space paused for 70 to 90 ms.
We kept G1 without refinement, with a young space of 400 MiB. That size was not compared with the others on `ads`.

## Compiling

- C2 for quiet nodes bought nothing within 40 s. Their monitors were a fifth faster in the end, the other threads no faster, and compiling took 8 cores.
- A quiet process rehearsed 500 of the 5,000 rules, and then compiled over a thousand methods in its first three seconds, which was a fifth of all the work in them. Now it rehearses all the rules.
  With that, and with certificates checked off the packets' thread, the p99.9 of `orders` was 499 and 431 ms, against 678 to 1,871 in three runs before.
- The rehearsal's limit of 45 s was too short for 13 processes on 8 cores. Dozens of processes rehearsed next to nothing, and the first five seconds were late. It is now 105 s.
- Forbidding C2 its guesses made the first seconds better (1.2 s at worst, against 1.8), and busy monitors 12 to 20% slower for good. The busiest node has no such margin.
- The JVM's own limits on inlining made monitors no faster, and nearly trebled the compiling.

## Machines

Ten machines of eight cores did far better than twenty of four: `orders` took 25 cores and was at most 1.8 s late, against 44 cores and 32 s. The engine had also changed between
those runs, and the machines were others. Every process wants a core when an epoch ends, so a monitor on a half-idle machine of four cores waited as long as it ran.

A process that has few events still costs about a tenth of a core, in a thousand wakings a second: Ratis and the copies take half of it. Its ledger and the machine's tunnel add as much again.
`place` counted that as 5,000 events a second, and now counts 10,000. We found no thread in it that was worth more than a fiftieth of a core, and left them.
So **400 processes take about 50 cores before they monitor anything**, which is half of the aim for everything.

Quiet processes now run at a lower priority beside a busy one, since the busiest monitors waited for up to a fifth of their time. One pair of full-size runs of `orders` showed
no gain in the delay of verdicts. With it the median was 398 ms against 348, and the p99 of acknowledgements 201 ms against 907.

## Wrong guesses

- We first took the machines to be half as fast as ours, and concluded that only `grid` could keep up. Much of that was crowding.
- The benchmark's own drivers took 0.3 of a core each, most of it compiling, and up to a whole one in the first seconds. They now run on C1 alone in our runs.
- Profiling by `jcmd` starts a JVM for each process, which made verdicts 1.6 s late.
