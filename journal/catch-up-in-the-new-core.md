# Catch-up in the new core

## The problem

The old core has separate paths for new, recovered, spilled, evicted and costly instances, and what a watermark vouches for is kept by agreement among six classes.
A prototype had one catch-up job, but it cost by the range that it covered: one restart made 400 nodes read 35 to 156 million events for 12,000 instances.

## Decisions

**Coverage belongs to a batch.** Each answer names its batch, has a number, and says how far each node has answered. `Answers` states the invariant. We weighed one
watermark for a session, over "all batches up to n but those being searched". It would save the heads of answers ([their bytes](frames-of-the-new-core.md)), but it is the inference from which W1 to W3 came, so it was not built.

**A node's answers survive its restart, and a hub's do not.** A node sends nothing beyond its coverage, so `Sessions` asks its successor for the rest, and no owner or router notices.
A hub passes matches on ahead of its merged coverage, so its answers are void when it is lost. States travel as values and not as changes, so a successor can repeat one safely.

**A job is a list of open instances, and not a range.** New epochs and recovered ones go through the same `Job`. Recovery reads only the epochs that the log has open, and asks only about their open instances.
`CatchUpCostTest` restarts an owner with one open instance among 40,001: the owner then does under 2,000 units of work, and the settler under 4,000.

**An instance is judged only on news:** a match, a gap, or a node reaching the epoch that its forecast awaits. Instances of one job share an obligation if their keys and questions are equal.

**What waits only for absent nodes is parked,** in eight bytes an instance besides the pending set. An absent node is asked one ordinary obligation of one epoch, whose answer shows that it is back. So absence needs no message of its own.
A bitmap would be smaller, but a later slice of an epoch renumbers the pending set's bits.

**An old job that is nearly empty hands back** what is open, so that one long-lived instance does not hold the memory of thousands. A long-lived instance is folded, and asks again only for what its residual reads.

## What failed

The usual limits passed 2,600 simulated seeds before parking and folding were added. Small cases seldom reach those two, so the simulator also runs `CatchUpLimits.TINY`. Such limits found two loops.

- Parked instances came back in order of their epochs, while the probe asked about the earliest epoch that any of them *read*. With a long look-back, the same early epochs were resumed and parked for ever. They now come back in order of what they read.
- An instance was folded whenever that halved its facts. The gap before the cluster's first epoch comes back with each asking, so it was folded for ever. A fold must now move a window.

Parking also took a hub that was only slow for an absent one, and asked it everything again, which kept it slow (H1).

## Figures

`backtest` on 40 nodes, 100,000 events a second, 2,000 rules and 150 epochs of seed 23, on 32 idle cores. The old core (`66268fb6`) and the new (`380db8da`) ran alternately, three times, and gave the same verdicts.
The times include reading and printing JSON.

| seconds | old | new |
| --- | --- | --- |
| `orders` | 19.4, 16.3, 16.7 | 18.2, 17.0, 16.9 |
| `ads` | 21.3, 20.7, 20.4 | 20.3, 21.1, 20.2 |

These ran once each, on four busy cores, at `300924bf`.

| seconds, two nodes and 3,000 epochs | old | new |
| --- | --- | --- |
| one hot key under `count[-30,0]`, 600,000 events | 5.4 | 6.3 |
| `always[0,36000] not`, 1,200,000 events, of which the new core copies nearly all triggers to its store | 12.3 | 21.3 |

So catch-up alone keeps pace with the old core, and is nowhere near the prototypes' 1.4 µs an event. Its first version took 22 µs an event in `simulate --folder` on `orders`, against the old core's 17, on two busy cores each and with a profiler on the new.
Of the monitors' time, the owner took 41%, reading messages 25%, the settler 23% and writing packets and records 8%. The evaluator was only 7%, so we did not build compiled forecasts.
We put the rest down to batches of a few rows, one for each pair of nodes and epoch, and to about three obligations an event where the prototypes merge them into one. The live path must change both.

At `ffa73a20` the same run (seed 7, 200 epochs) took 24 µs an event, and sent 28.9 bytes an event against the old core's 12.0. Its messages were 12% of central forwarding against 5.5%, which misses the promised tenth. The 99th percentile of its delay was 359 ms against 374.

`backtest` took 40 s on four cores, in one run, for 35 sparse days with 1.5 million events and one rule of 30 days. It had got a third of the way in 60 s while it was fed one epoch at a time.
