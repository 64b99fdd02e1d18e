# Where the new core's time goes at full size

## The problem

The [gate](the-gate.md) wants half of the monitors' time of `647c8a0b`. On `orders` the new core took 0.73 of it in all, and 0.95 at the busiest node. `meridian-money` took five times as long as `meridian`.

**Method.** Single runs of `simulate --cores Infinity` with 400 nodes and seed 1, under a sampling profiler, on 12 cores that other work shared. Every run had the oracle's verdicts.
Such times move by a tenth with the load, so a change's gain is its share of the profile. Closing the nodes is left out: it was a fifth of the samples, and at first made reasons look costly.

## The floor

On `orders`, the symbols alone take about 0.75 µs an event and an owner 0.25. The array prototype's owner takes 0.8. With as much again for settlers and hubs, the floor is near 2 µs, or 4 cores. The monitors take 11.5 µs.
No line has 2% of a node's samples, and nearly all the top ones are the first read of some object. At 190 ns for a miss, the gap is about 50 misses an event.

| part of a quiet node's time on `orders` | share |
| --- | --- |
| judging | 19% |
| the settler | 20% |
| writing obligations | 14% |
| reading messages | 16% |
| records for the log | 11% |
| opening instances, and triggers | 13% |

## Each change by itself

| change | where | before | after |
| --- | --- | --- | --- |
| the room is not counted again until half of what was free has been taken | busy nodes of `orders` | 10% | under 1.5% |
| news gathers until a record is due, and outlooks serve a group with one matching member | judging at quiet nodes of `orders` | 22.8% | 19.1% |
| a flush reads an array of due times, and no connection that is not due | flushing at quiet nodes of `grid` | 14.8% | 11.3% |
| a settler does not number a batch's questions to learn its indexes | busy nodes of `orders` | 2.3% | not measured |
| triggers read the texts of 128 events ahead | classes at quiet nodes of `grid` | 4.3% | 3.1% |
| a plain loop looks for added types | quiet nodes of `grid` | 1.7% | 1.1% |
| a condition's aggregates, a step's leaders and whether an atom is ordered are found once, and loops replace streams | the evaluator, on `meridian-money` with 64 nodes and its close | 46% | 22% |

With the first two, and the larger slabs below, `orders` went from 24.4 cores to 23.0, and its busiest node from 1.30 to 0.85. With those and the last two, `meridian-money` went from 5.89 cores to 3.46, and its busiest node from 0.66 to 0.25.
`meridian` then took 0.87 of the old core's time in all, 0.91 at the busiest node and 0.82 at the busiest hub, in one pair of runs of one commit. `grid` stayed near 12 cores, where the gate allows 9.

Gathering made a canary of `HostileInputTest` late: its answer was still unjudged when a store that lagged took the instance over. So news does not gather while that can happen.
Three seeds in 200 were still late, so such a store also waits five more epochs. Then none of those 200 was, nor of 100 others.

With every change in the table, at `77c8f449`, `orders` took 22.1 cores in all, 0.91 at the busiest node and 0.68 at the busiest hub. `parcels` took 18.7, 0.42 and 0.96. Without the array of due times, `ads` took 25.0, 0.75 and 1.42. **So the gate is missed.**

## One real node

`bench --core new --workload one-settler --nodes 12 --rules 5000 --seed 7311`, with the driver and all 15 processes on one machine of 32 cores. The settlement node has half of the events.
The two commits took turns. These are each run's worst delays in ms, with the warm-up, from the lines of progress: our time limit stopped every run before its report.

| events a second at that node | seconds seen | `6079c4a5`, before these changes | `77c8f449` |
| --- | --- | --- | --- |
| 600,000 | 22, but 15 in the first | 3,257; 2,927; 2,029 | 1,142; 2,778; 1,759 |
| 350,000 | 8 to 12, of which 8 are warm-up | none seen; 419; 490 | 533; 426; 405 |

**600,000 is not on time.** The runs at 350,000 are too short to show that it is. We did not find out whether the settlement node or another process gave way.

## What failed

- **Slabs of four times the size** changed neither the bytes nor the share of coding.
- **Reading all of a session's odds before each message.** At a hub of `grid`, decoding went from 25.3% to 24.2%, and at quiet nodes from 7.8% to 9.7%.
- **Reading a hub's batches ahead** of merging, distributing and answering. The last two took 25% of a hub of `grid` before and after.
  Both only moved the waiting into the loop that reads ahead. We had guessed that a dozen misses would overlap. The commit "Take back reading odds and a hub's batches ahead" removes the code.
- **Huge pages** gave 4% on `orders`, which is within the noise.

## Not tried

A hub answers each of an owner's open batches by name in every round, which takes a fifth to a quarter of its time. Between nodes, one watermark does that for all quiet batches.
