# P56: a few verdicts of the new core are late among healthy nodes

This is open. No verdict was wrong in any of these runs.

| where | what was late |
| --- | --- |
| `simulate --core new --seed 8100001 --seeds 20000` at `eca5f399`, with 198,685 faults and 10.3 million verdicts | one verdict, at 602 ms, in the healthy seed 8119272. Every other invariant held in every seed |
| `meridian` on 40 simulated nodes | 22 verdicts, at 501 ms |
| a random workload on 40 simulated nodes | one, at 504 ms. It may have been a false match of a fingerprint |
| the fault check's `site-cut-spanning`, seed 210651, with 18 processes on four cores | 15, at 0.50 to 0.62 s, most while a change of rules was compiled |

## What is known

`--shrink` cuts seed 8119272 down to two rules. The late one has an `eventually` inside another, at two addressed nodes. Our first guess was the handover to the store, which had made
three other seeds late. It was wrong: the verdict is just as late when instances are copied at the usual age, long after it is due. The cause has not been found. `GuardsTest` has the seed.

Between sites there is little slack. In the quiet stretches of that fault run, the delay from the seal had a median of 0.28 s and a 99th percentile of 0.42 to 0.47 s.
A turn in every second epoch, a hub's round, and 40 ms for each hop and commit would add up to that, but nobody has measured the parts.
