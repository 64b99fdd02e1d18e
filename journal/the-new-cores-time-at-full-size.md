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

## What failed

- **Slabs of four times the size** changed neither the bytes nor the share of coding.
- **Reading all of a session's odds before each message.** At a hub of `grid`, decoding went from 25.3% to 24.2%, and at quiet nodes from 7.8% to 9.7%.
- **Reading a hub's batches ahead** of merging, distributing and answering. The last two took 25% of a hub of `grid` before and after.
  Both only moved the waiting into the loop that reads ahead. We had guessed that a dozen misses would overlap. The commit "Take back reading odds and a hub's batches ahead" removes the code.
- **Huge pages** gave 4% on `orders`, which is within the noise.

## Not tried

A hub answers each of an owner's open batches by name in every round, which takes a fifth to a quarter of its time. Between nodes, one watermark does that for all quiet batches.
