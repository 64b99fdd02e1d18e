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

**What is left.** The first 2 to 16 seconds are late, by up to 6 s. In the first row one driver's subscriber got nothing for 17 s, while its
machine was saturated and the other drivers got their verdicts; we did not find why, and did not see it again.

**Not built.** Rehearsing on the deployment's own rules needs events that trigger them. Lower compiler thresholds were not tried: the
machines that were late had no CPU to spare for more compiling.

**What failed.** We first compared on one shared machine, with 12 nodes. Two runs without a rehearsal had longest delays of
0.8 and 2.0 s, and two with it 1.9 and 11.8 s, while other work took the load average from 65 to 175. That measured the other work.
