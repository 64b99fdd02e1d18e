# A flat owner, and bundles

## The problem

On `orders` the live path took 3.3 µs an event and its triggers 0.6, where the array prototype's owner takes 0.8. We had blamed the number of rows. A profile blamed cold objects: several for each rule at each node,
a list of questions for each batch, and a dozen slabs that each packet had visited for a few matches each.

## Decisions

**A bundle is neighbouring rows with one key and place.** `orders` has 2.2 rows an event in 1.16 bundles. Each question keeps its row, window and arguments, so answers did not change, and each reader of batches could be converted by itself.
We weighed the prototype's way, in which a row names types and fields and the owner filters. It has fewer distinct questions, but a hot key's matches would travel one by one. It was not built.

**Shapes are ints, and a process's monitors share them.** An event's lookups are sorted by their ask, and one walk merges and bundles them.

**An outlook is one word, found by its formula and its path of up to four matches.** It depends on nothing else, so it is shared with no lock, and forgetting one changes no run.
A count keeps only what it lacks. If the evaluator says that reaching it proves the verdict met, the match gives that at once: half of the instances of `orders`.
In the simulator all nodes share the making of outlooks, which real processes each pay once. So short simulated runs flatter this change.

**Twins.** Instances of one rule and epoch with the very same obligations are judged once. The hot rule of `CostlyRuleTest` had been over 10,000 instances behind, and now keeps up.

## What each change gains

Samples of a profiler, as µs an event, in the last 8 s of `simulate --cores Infinity` on `orders` with 40 nodes, 200,000 events a second, 5,000 rules and seed 1, which it was tuned on.
These are single runs on four cores of a busy machine, where the same build varied by a tenth. Every verdict was right.

| change | before | after |
| --- | --- | --- |
| flat shapes, shared outlooks and twins, which were not measured apart | 3.3, from an earlier run | 2.1: opening 0.6, judging 1.2, the evaluator 0.2 |

The owner takes about 2.1 µs without its triggers, and the floor is about 0.25. No method has over 3% of the monitors' time.

## What failed

- **To judge at most every 20 ms** gained nothing beyond the noise, before records had their timer.
- **One slab for the two epochs of a turn** saved up to a tenth of the time. With answers that wait 110 ms, bytes rose from 12.23 to 12.55. With 210 ms they fell to 11.72, but the slowest verdict went from 385 to 462 ms.
  Two epochs still share a slab if they are declared in one step. To pair only what goes to hubs was not tried.

## Not done

- To judge only just before a record is due cut judging from 0.23 to 0.17 of the time of all else, with the same bytes and delay. It is not in: a record with no verdict has since come to wait longer, and news that is not judged must not.
- `ads` has about 0.1 evaluations an event for groups with one matching member, which outlooks could serve.
- A key that repeats is still asked once in each epoch.
- An instance takes about 256 bytes, where the old core paid by the event. So hundreds of rules on one event need more heap, or more turns.
