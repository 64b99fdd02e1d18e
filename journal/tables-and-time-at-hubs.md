# A hub's tables, time and bytes

## The problem

The busiest hub must take half of the old core's time, and all bytes may be 1.1 times its. On `ads` with 128 nodes a hub took 0.8 times as long, and bytes were 1.54 times.
A profile gave 25% to the join, 31% to forwarding, 14% to answers, and 15% to the log's state machine. A count of rows by index showed that much of the forwarding was needless.

All figures are single runs of the simulator with unlimited processors, on a busy machine, by a throw-away patch that skips the oracle. Like runs differed by up to half in time.

## The changes

| change | `ads` with 128 nodes and 400,000 events a second |
| --- | --- |
| **Chained tables in place of sorted runs.** A fed key names the last one with its hash (`FedKeys`), so nothing is merged and the old are dropped untouched. A waiting obligation has its window and place beside its key (`Watches`) | the join went from 25% of a hub's time to 10% |
| **A member is asked about just the epoch in which it fed the key,** unless the key proves hot. Before, the obligation stood there for its whole window | measured only with the next |
| **No index of a large group has a quantity in its key.** `(auction, price)` made each bid a new key of 96 bits, or else was forwarded to every member | 27.2 to 22.6 bytes an event |
| **A fed key goes back by the bits that set it apart** from the member's others, with no spare ones. Its match is still verified | 20.97 to 20.48 |
| **Constant keys have no vote** in shortening a large group's key. Rules of `on epoch` had made `advertiser` the commonest, so one obligation became 200 rows | 20.48 to 19.15, with a change of the codecs in between |
| **The present is the median node's epoch** (`Present`). On `grid`, idle ledgers seal in advance, and every answer named the other nodes as late | that had been 20% of a hub's time on `grid` at full size. It no longer shows with 128 nodes |

At full size `(auction, visit)` was still cut to `visit`, which nobody fed, so 250,000 rows a second were forwarded with an auction as text: 2.2 bytes an event by the tally.
Votes are therefore counted over all types. That was checked in the plan, and not by a run.

Smaller groups and single nodes keep their keys, since stores have rows under those.

## At full size

The fifth second of each trace, with the changes to the codecs and [to when nodes write](when-nodes-write.md) that had landed by then. The old core's figures are of the fifth to the seventh, on idle cores.

| | bytes an event; `647c8a0b`'s | times | busiest hub, cores; `647c8a0b`'s | times |
| --- | --- | --- | --- | --- |
| `parcels`, without the last three changes | 14.7; 14.2 | 1.04 | 0.75; 1.96 | 0.38 |
| `orders`, the same | 18.5; 15.9 | **1.16** | 0.62; 1.33 | 0.47 |
| `grid`, the same | 8.2; 7.4 | **1.11** | 0.54; 0.64 | **0.85** |
| `ads`, the same | 24.8; 20.6 | **1.20** | 1.22; 2.83 | 0.43 |
| `ads`, with all, beside a build | 23.9 | **1.16** | 1.49 | **0.53** |

Three fresh random workloads with 96 nodes and 200,000 events a second sent 1.40, 1.12 and 1.18 times the old core's bytes, before the fourth and fifth changes.

## What failed

- A new obligation was dropped at the first key outside its window, since its members had all fed past that. It had yet to meet the older keys. `CoverageInvariantTest` caught it.
- To count a merged batch's satisfied rows, in place of marking them, counted a row twice after a member's restart. Only seed 147 showed it, beyond the 100 that are usually run.
- Shorter steps between a hub's prefixes, which lie in its own part of the range, gained 0.005 bytes.

## What is left

- **Packets.** A hub that wants keys spelt trades six packets a round with each node, where the old core trades four. To join fingerprints, and spell only what matched together with the fetch, would save about 1.2 bytes an event.
- **A rare search of a large group** has each hub ask every member in each round. One hub could take all of a turn's, for about 1 byte on `orders` and `grid`. Owners would have to be told which flows are fed.
- **The node of a match** takes up to 1.1 bytes an event. Only the reason of a verdict that is not met reads it, so a row could say that it has no such reader.
- **The state machine** is a third to a half of a hub's time on `orders` and `grid`. Its records are stored, so it needs a new format to get much faster.
- **A hub's unit of work** is now one obligation, with a quarter for a fed row, a match or an answer. The old weights saturated the hubs of `RecoveryTest` before any disturbance. The new ones follow the profile only roughly.
