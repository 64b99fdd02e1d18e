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
