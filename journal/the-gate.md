# Where the new core stands at the gate

The new core becomes the default only when every row of its gate holds. **It does not, so the old core stays.** [The switch](the-switch.md) is prepared.

## At `ef82f780`

`orders` at full size with a fresh seed, 5531, ran three times in turn with `647c8a0b` on an idle machine of 32 cores. The command is the one below. Every verdict was right and on time.

| | `647c8a0b` | new core | ratio of the medians | may be |
| --- | --- | --- | --- | --- |
| cores in monitors | 40.0, 37.4, 34.9 | 22.6, 23.6, 22.2 | **0.61** | 0.5 |
| at the busiest node | 1.22, 1.14, 1.02 | 0.73, 0.75, 0.70 | **0.64** | 0.5 |
| at the busiest hub | 1.23, 1.11, 1.03 | 0.62, 0.66, 0.60 | **0.56** | 0.5 |
| bytes an event | 15.58 | 16.08 | 1.03 | 1.1 |

In single runs, [`grid` misses the time by more](the-new-cores-time-at-full-size.md), and `ads` and `parcels` narrowly. [The bytes hold](bytes-at-full-size.md) on all five named workloads, but not on small random seeds or after a pause.
Eight verdicts of `ads` and `parcels` were late by up to 4 ms.

**We did not put the old live path over the other two,** which was the plan in case of a miss. Sums, order and steps run only on the new live path, and the two paths share neither obligations nor sessions, so it would be a third core.
It would also be slower than the new one. So both cores stay whole, and users choose.

## Earlier time and bytes at full size

`simulate --cores Infinity` on 400 nodes, 2,000,000 events a second, 5,000 rules and 70 epochs of seed 1, which is also what was tuned on. Each run had 16 cores of a machine that ran at most one other, and a heap of 31 GiB.
The two commits took turns, but each ran each workload only once in a round. Every finished run had the oracle's verdicts.

`647c8a0b`, in two rounds:

| | `orders` | `ads` | `parcels` | `grid` | `meridian` |
| --- | --- | --- | --- | --- | --- |
| cores in monitors | 40.1, 35.1 | 53.9, 50.1 | 39.5, 39.8 | 17.7, 18.0 | 13.1, 11.2 |
| at the busiest node | 1.54, 1.34 | 1.46, 1.34 | 0.77, 0.79 | 0.81, 0.79 | 0.39, 0.34 |
| at the busiest hub | 1.33, 1.15 | 2.83, 2.68 | 1.96, 1.96 | 0.64, 0.67 | 0.31, 0.27 |
| bytes an event | 15.91 | 20.60 | 14.17 | 7.42 | 4.02 |

The new core, as a multiple of the same round's, at `33871507` and then at `dda4ef82`:

| | may be | `orders` | `ads` | `parcels` | `grid` | `meridian` |
| --- | --- | --- | --- | --- | --- | --- |
| cores in monitors | 0.5; 1 on `meridian` | no end, 0.73 | no end, 0.52 | 1.22, 0.47 | 1.81, 0.67 | 0.84, 1.03 |
| at the busiest node | the same | no end, 0.95 | no end, 0.54 | 15.3, 0.54 | 5.6, 0.60 | 0.72, 1.01 |
| at the busiest hub | the same | no end, 0.63 | no end, 0.53 | 0.73, 0.43 | 1.36, 0.61 | 0.76, 0.99 |
| bytes | 1.1 | no end, 1.12 | no end, 1.17 | 1.23, 1.02 | 1.11, 0.88 | 1.10, 1.00 |
| slowest verdict at `dda4ef82`, ms | 500 | 400 | 533 | 652 | 400 | 400 |

"No end" is a run that was stopped after 200 s. In the second round `meridian` had the machine to itself on the old core, and not on the new.

**Forty nodes had hidden the worst cost.** In the simulator a settler's index held under two seconds of a busy node's events, so that every straggler scanned the journal. Judge changes at full size.

## On real processes

Forty nodes on one machine of 32 cores, with seed 4177, once each, at `b00e9928`. No verdict was wrong.

| | events a second | cores: monitors, all | bytes an event | messages | slowest steady verdict |
| --- | --- | --- | --- | --- | --- |
| `orders` at `647c8a0b` | 100,000 | 5.0, 14.7 | 13.3 | 6.6% | 4.4 s; on time from second 11 of a cold start |
| `orders` | 100,000 | 4.5, 17.2 | 14.4 | 8.0% | 5.3 s; the same |
| `meridian` | 200,000 | 2.2, 8.8 | 2.97 | 2.4% | 433 ms |
| `meridian-money` | 200,000 | 10.9, 20.5 | 7.80 | 7.6% | 597 ms; 41 of 15 million were late |

So real processes do not confirm the simulator's gain on `orders`. The run of `meridian` at `647c8a0b` was stopped at 170 s, before its report.

On `meridian-money` the median and the 99th percentile were 112 and 249 ms for all rules, 84 and 231 for two steps, and 124 and 246 for three.
At full size in the simulator (`3acba3c6`) it is right and takes at most 400 ms, but sends 12.3 bytes an event, and **its messages are 10.5%**.
We guessed that a saga's query made every hold urgent. Marking only the sagas' own batches changed no byte, so the cost is probably their own packets, which never wait for company. They have since [come down to 7.7%](bytes-at-full-size.md).

## The other rows

| row | stands |
| --- | --- |
| faults | [One of the old tests fails](old-tests-on-the-new-core.md). [The last check](the-last-check.md) says which faults and reproductions ran |
| stored data; what users have | built. `up --core new` takes over a folder |
| bytes on random seeds | an estimated 1.12 to 1.15 times on three of six seeds with 96 nodes |
| hot keys | [two of four cases](costly-obligations-and-hot-keys.md) passed with the wait that is taken back below. They have not been run without it |
| disturbances | on `ads` with 40 nodes all is on time within 4 s, but a pause has a second with 2.3 times the bytes |

## A saving that was taken back

A node's record with no verdict waited half a second, which saved 0.12 to 0.16 bytes an event on a hot key. But the log is the witness of how far a journal had come.
`LostSiteTest` then saw a lost node's successor begin at an epoch that its stand-in had already told a peer to be a gap. A commit of the store waited for that record too, which made a verdict late.

Without the wait, a stand-in still answers its peers before the log has its epochs. If its successor takes the lease in between, an instance stays `undecided` although the ledger may yet send that epoch. The cure is to answer only for logged epochs, which [was then built](losing-a-site.md#a-gap-is-logged-before-it-is-told).

## What the whole language found in the simulator

The oracle now knows every form. It matches the reference's verdicts and decidable epochs on 200 random folders. The first 500 seeds with such rules found two bugs, which are fixed:

- Two binders side by side with one name shared their matches. If only one reported a text that gave a key, the monitor stopped.
- `before` or `after` can rule out the rest of a window, but its silence was told only at its end. With no deadline that was never.

At `ef82f780`, `backtest` on the new core gave the reference's 969,000 verdicts for 2,000 fresh extended cases and 200 sparse ones, and `replay` gave those of all 13 conformance folders.

`meridian-money` then ran on 40 real nodes on one idle machine, at 200,000 events a second for 20 s with seed 9412, three times in turn with `718aee42`. No verdict was wrong.

| | `718aee42` | `ccc42d9f` |
| --- | --- | --- |
| cores | 18.7, 19.4, 17.5 | 14.2, 13.3, 13.0 |
| slowest verdict, ms | 433, 987, 408 | 341, 373, 442 |
| two steps: median and 99th percentile of the worst run, ms | 77, 170 | 78, 126 |
| three steps | 114, 197 | 80, 130 |
| bytes an event; messages | 7.8 to 8.0; 7.5% | 6.7 to 6.8; 5.8% |
