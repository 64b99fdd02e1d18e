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

**What is left.** The first five seconds still break the promise, and ten did in two other runs ([delay-tail.md](delay-tail.md)). The rehearsal leaves HTTP, TLS and Ratis cold, and a busy
region still spent 40% of a core on compiling in the first 8 s. It also costs memory, as the table shows.

**Not built.** Rehearsing on the deployment's own rules needs a monitor for each of its nodes, in every process. Rehearsing
real servers needs ports, which could be those of a process that has yet to start. Neither a better-trained AOT cache
nor other compiler thresholds were tried.

**What failed.** We first compared on one shared machine, with 12 nodes. Two runs without a rehearsal had longest delays of
0.8 and 2.0 s, and two with it 1.9 and 11.8 s, while other work took the load average from 65 to 175. That measured the other work.
