# The slowest verdicts

**Problem.** The promise is about every verdict. In five minutes at full size the p99.9 was 376 ms, but 45 of 149 two-second steps
had a verdict over 520 ms, and the worst took 1.7 s ([first-full-size-runs.md](first-full-size-runs.md), run 3).

**What they had in common.** Taken apart by machine, that run had 140,000 verdicts of 512 ms or more, or one in 12,000. They were of two kinds.

- *Thousands at once, mostly on one machine.* One machine had the slowest verdict in six steps. The other machines' few late verdicts in the same
  step are what one would expect of chains that pass through it.
- *One to twenty at a time, at 512 to 640 ms,* anywhere.

The report now names the slowest verdicts. In later runs each machine also ran a probe, which noted when it was itself held up for 60 ms,
and the kernel's TCP timeouts.

| guess | evidence |
| --- | --- |
| collector pauses | Not the long tail: in run 3 only one pause under load was over 170 ms (179). But the busiest region, on two cores, has pauses of 70 to 177 ms, and one of them matched a 608 ms verdict to the second |
| checkpoints, every 30 s; bursts, every 20 s | The late steps show neither period |
| a flow that turns heavy waits for a new connection | True by the code: three round trips, 120 ms between sites. Since 05d75f3 the flow keeps to the hubs until the connection is up. Not measured alone |
| the network drops out | **Yes.** At 100 nodes, one machine's TCP timed out 13 times in 1.5 s while its probe ran on time. A leader there lost its majority, and verdicts took up to 2.6 s. The next run had no timeout anywhere, and nothing over 500 ms after its sixth second |
| asking again after a fingerprint collision | It adds a round trip. Not measured |

We left the time budgets alone. Shorter ones cost bytes, which are at 9.4%, and would not cover a second without a network.

## At full size (76849c6)

124 machines in four sites, as before, but with the usual warm-up. One run each. No verdict in these was wrong.

| run | steady s | verdicts | byte, message, total, lean share % | steady p50, p99, p99.9, max ms | over 500 ms | cores |
| --- | --- | --- | --- | --- | --- | --- |
| `meridian` | 300 | 1,578 M | 9.6, 1.89, 120.1, 20.2 | 157, 300, 366, **1,278** | 85,188 | 49.1 |
| `journal: local` | 60 | 332 M | 9.6, 1.07, **12.3**, 20.1 | 156, 310, 364, **951** | 22,603 | 47.6 |
| `holds-only` | 40 | 451 M | 9.5, 1.68, 123.0, 19.4 | 203, 334, 384, **931** | 21,472 | 59.6 |
| `scattered` | 40 | 228 M | 47.0, 6.81, 156.1, 98.1 | 169, 4,943, 9,687, **14,775** | 27 M | 107.8 |
| two machines cut off | 40 | 227 M | 10.7, 2.17, 117.5, 22.6 | 153, 1,008, 2,629, 3,489 | 4.6 M | 70.9 |

**The maximum is missed in every run.** In `meridian`, 26 of the 300 seconds had a late verdict. In 22 of them, with 85,093 of the
verdicts, some machine's TCP timed out in that second or the next, which was true of only 54 seconds in all. In 20 it was the very machine
with most of the late verdicts. The other 95 verdicts took 540 ms at most. No probe was held up, no pause was over 147 ms, and no
leader changed. So the long tail here comes with lost packets; we did not find why the machines' tunnels lose them. Sending a late
letter by a second route, long before today's 900 ms, is the next thing to try.

The clocks' offsets are in all these figures, and were not measured: 47,261 verdicts of `meridian` seemed to come early.

- `holds-only` was late mostly on one saturated machine, in its first ten seconds.
- `scattered` has no settlement nodes, so it ran on the two-core machines alone, and overloaded them.
- `unaddressed` overloaded them too, and ran 10 to 26 s late. It has no report: our script stopped the log before the last verdicts
  had come, which we first took for a stall. The drivers that finished had 60 M verdicts, all right. `one-settler` was not run.
- The machine of s00 was cut off at about 10.4 s, in a burst. Verdicts that needed it took up to 2.6 s, and the others up to 1.7 s.
  That run had had verdicts of 1.1 s just before the cut, so the two causes are mixed. All were on time again 8 s after it.
  A log leader was cut off at about 23.6 s: up to 3.5 s, and the p99 was back under 500 ms after 5 s. Around second 32 some took 1.1 s again.

## The network holds packets, and loses none

"Lost packets" above was a wrong guess. On 34 machines in two sites, a probe of real-time priority sent a datagram every 10 ms to each of three other machines.

| | seconds | datagrams lost | silences of 100 ms or more, on 51 pairs | TCP retransmissions | of which the peer had the data already |
| --- | --- | --- | --- | --- | --- |
| idle | 60 | 0 | none | 0 | |
| 100 nodes, some saturated | 144 | 0 | one pair for 383 and then 200 ms, one way; another for 139 ms, both ways | 3,762 | 3,752 |
| 100 nodes | 104 | 0 | none | 1,789 | 1,785 |

The probe itself was never held up for 50 ms. So the tunnel between one pair of machines sometimes stands still, and then delivers everything in order, while both machines
reach the others. All nine TCP timeouts of that run were in the second of the long silence. Sending again on the same way cannot help; only another way can.
The probe sees 51 of 561 pairs, and a minute idle is too little to say that load is the cause.

The other late verdicts of these runs met no silence. They came in bursts, from the slowest machines, which were 60 to 70% busy between bursts. A driver takes a fifth of a core there.

**Clocks** were up to 44 ms from the first machine's. Drivers now measure that and keep to the first machine's time, and no verdict has seemed early since. They also run a probe
like the one above, and watch the kernel's TCP timeouts, so that each report says which late verdicts met an outage. Its first version blamed the network for the pauses of its own JVM.

## The variants, at a quarter of the size

Larger clusters were not to be had, so these ran on 34 machines in two sites, with 100 nodes and 500,000 events a second: about the full size's load on each machine.
`one-settler` had 48 nodes and 1,000,000 a second, half of it through one process on 8 cores. One run each, no verdict wrong. The machines' speeds vary, also
from one run to the next.

| run | commit | steady s | byte, message, total, lean share % | steady p50, p99, p99.9, max ms | over 500 ms | of which in an outage | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `journal: local` | 7b06c0f | 30 | 5.8, 0.83, 8.5, 12.4 | 164, 318, 374, 851 | 6,418 | 6,414 | 12.7 |
| `unaddressed` | 7b06c0f | 30 | 14.4, 1.73, 123.0, 30.5 | 180, 385, 530, 1,253 | 65,932 | 7,278 | 21.6 |
| `scattered` | 7b06c0f | 30 | 15.1, 1.85, 121.7, 31.8 | 163, 350, 426, 770 | 8,046 | 0 | 24.9 |
| `one-settler` | 7b06c0f | 30 | 4.3, 0.44, 111.0, 9.3 | 278, 1,323, 1,439, 1,790 | 20.6 M | 9.0 M | 25.3 |
| `one-settler` | 5175c0d | 30 | 4.4, 0.47, 112.3, 9.4 | 238, 844, 1,345, 2,259 | 4.4 M | 3.1 M | 32.2 |
| `meridian` | 5175c0d | 300 | 5.9, 1.88, 114.5, 12.5 | 185, 395, 6,099, 13,375 | 2.5 M | 1.0 M | 18.3 |

- In the first row, outages of up to 1,016 ms touched 11% of the epochs, and explain all but four late verdicts. In the others they explain little: where
  late verdicts and outages both come from a saturated machine, meeting is no proof.
- In `meridian`, some drivers began 4 s late, which took 22 s to make up. After that three quarters of the late verdicts were of one machine, which had five nodes and
  was 87% busy, where it had been 60% ten minutes before. Its driver used 39% of a core and its nodes 89%. The worst then was 3.8 s. The separate probe lost nothing,
  and saw one machine's ways to two others stand still for a second. The kernel's byte counts were 1.000 of the program's. The largest RSS stayed between 514 and 587 MiB.
- Its message share had been 1.64% before datagrams and other changes; three short runs gave 1.87 to 1.91%. The settlement nodes sent 1,383 messages a second, against 718.
- The one settler's monitor thread used 59% and then 52% of a core, so twice the rate would not fit. In the first run its driver paused for up to 1.1 s; in the second the driver had ZGC, and
  the regions' machines were saturated by compiling for the first ten seconds.

## At full size again (0ac0ee1)

132 machines, five minutes: shares of 6.9, 1.61, 117.1 and 14.6%; delays of 170, 326 and 897 ms at p50, p99 and p99.9; 52.6 cores. This time the network was calm: twelve silences in five minutes, none over
119 ms, and no late verdict met one. **The maximum was missed all the same, and by more: 3,301 ms.** So the network had hidden a cause of our own.

- *A burst at the busiest region.* In second 51 it had at least 13,800 events in an epoch, against about 5,800. On two cores shared with its driver, two other
  journals' replicas and the tunnel, it fell 3.3 s behind. A million of the 2.1 million late verdicts, in two seconds alone, were its own. Others wait for it too: captures
  whose origin it is, wires that it is paid, and every rule over all regions. The run with local journals met the same at second 11, for 1.2 s.
  The engine does 350,000 events a second on a fast core, so this is far slower than it should be. We had no profile of those seconds. My guesses are a heap that is now
  kept small and has to grow, and the driver's own burst. A run with four cores for that region would tell.
- *Compiling.* Busy processes still spend 60% of a core on it in the first 8 s. The rehearsal's rules are not the deployment's, and in
  `unaddressed` and `scattered` the log's machines were 94 to 99% busy at the start, with compiling among their hottest threads. Those runs were late for 15 and 17 s.

Between them, from second 71 to the end, the slowest verdict of each second took at most about 510 ms.

## The same code on two sets of machines (32a34f5)

The burst was no mystery. A region's events cost 4 microseconds each, collector included, where the engine's figure is a mean with the cheaper settlers'. And its driver cost as much
again, at the same moment. My guess about the heap was at most a part. [One busy node](one-busy-node.md) has the collector that we chose, and [cold start](cold-start.md) the compilers.
A trial of both at `bfc27c2` took at most 542 ms, with the busiest region bursting at second 10.

**I took that for done, and the next set of machines gave 9,495 ms.** It was the worst `meridian` result at this size so far. The figures are in [results](results.md).

| | trial | first set | second set |
| --- | --- | --- | --- |
| the busiest region's rehearsal, s | 13 | 37 | |
| a driver once warm, % of a core | 16 | 22 | 15 |
| a quiet region once warm | 10 | 14 | 9 |
| the 13 busiest regions' compilers in the first 8 s | 22 (with G1) | 43 | 33 |
| their drivers | beside them | beside them | 12 elsewhere |
| packets, bytes | 9,000 | 1,500 | 1,500 |
| steady maximum, ms | 542 | 9,495 | 706 |

Drivers and quiet regions slowed by the same factor, so we put it down to the machines and not to the commits between. But the lesson is ours: **two slow cores have no room for a busy node's
compiler.** In the first 8 s the busiest region's machine gave 42% of a core to it, 70% to the driver and 29% to the monitor. The rehearsal leaves far more to compile at 400 nodes than in the
trial with four that it was tuned on, and Shenandoah seems to add to that. For the second set we moved the busiest drivers away, since a ledger does not check its own verdicts. That changed two things at once, and
there was no budget for a third set.

What is left on good machines comes with TCP timeouts: 76,694 of 76,760 late verdicts. The slowest were of one region, whose subscriber now sat on another machine, and the timeouts were at a machine of the log.
Going round a stalled pair in time was priced and not kept ([taking over](taking-over.md)).

Not tried: finding which guesses still fail at 400 nodes; a higher priority for the monitor's thread; sending a subscriber its verdicts from two replicas.
