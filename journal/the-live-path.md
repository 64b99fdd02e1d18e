# The live path, and rules that are late alone

## The problem

Catch-up took every new instance. On `orders` it needed 18.7 µs an event where the old core needed 11.2, and the gate asks for half of the old core's. The owner was 53% of that: it evaluated each instance when it
began and at all its news, kept alarms in a tree for each batch, and asked one obligation for each lookup of each rule. It also started no epoch while any instance had news, so one costly rule held up all of its node's others.

**The live path brings the new core level with the old one, and no further. The gate's half is not reached.** [A later change](a-flat-owner.md) made it flat.

## Decisions

**The interfaces stayed.** A `Slab` asks ordinary batches and gets ordinary answers, so settlers and hubs do not know which path asks. A node's restart is no hole, since `Sessions` asks again. A lost hub's batch is answered again in place.
Catch-up gets only rules with several steps, rules that end, what waits for absent nodes, the last few instances of an old slab, and instances that must be folded. Nothing moves back.

**Outlooks, and no second logic.** An `Outlook` is what the evaluator said of a made-up instance with certain matches. They form a tree for each formula, which grows as matches come. The evaluator also finds which slots'
silence is enough, by leaving out each in turn, and whether any other would do. If none would, one alarm serves. If some would, and a node is late, the instance is evaluated. So is any instance with a gap, a fifth match,
a verdict that needs a reason, or a formula that reads its trigger. Closed forms for common patterns would have been progression written twice.

**An event's lookups are merged** (`Ask`) if they differ only in window and need. The merged row needs every epoch's matches, where each lookup might have needed one. Events of an epoch that repeat a key share a row too.
Lookups of different event types or filters are not merged, though they share a digest and lie side by side.

**A rule's allowance** (`SlowLanes`) is a quarter of a step's work on evaluations. The rest wait in the rule's lane, where an instance's news piles up and is judged once. If the lane stays busy for four steps, the rule's new instances
are declared but not opened (`HeldRules`), so they take no heap and ask nothing, and `status` names the rule. We weighed moving a costly rule to catch-up. That asks everything again, and a broad rule that was taken for a costly
one in a burst would get dearer, and so stay costly.

## What each change gains

`simulate --folder --cores Infinity` on 40 nodes, 200,000 events a second, 5,000 rules and 150 epochs of seed 1, which is also what the path was tuned on. Each row takes one thing out of the tree at `9634e35e`.
The six ran side by side, each on five cores of one 32-core machine, three times. All verdicts were right. The old core is that tree's, and not `647c8a0b`'s.

| cores in monitors, in three runs | `orders` | `meridian` | `meridian`'s busiest node, ms a second | bytes an event |
| --- | --- | --- | --- | --- |
| the old core | 3.82, 2.96, 2.79 | 1.14, 1.13, 1.05 | 93, 88, 80 | 9.7, 3.0 |
| the new core | 3.77, 3.06, 3.02 | 1.16, 1.05, 1.10 | 108, 93, 101 | 12.6, 3.7 |
| with no live path | 4.97, 3.60, 3.84 | 1.94, 1.91, 1.88 | 191, 186, 182 | 12.3, 5.4 |
| with no outlooks | 4.35, 3.42, 3.44 | 1.30, 1.34, 1.33 | 98, 102, 101 | the same as with them |
| with no merging of windows | 3.86, 3.15, 2.99 | 1.27, 1.36, 1.21 | 158, 165, 146 | 12.8, 4.3 |
| with no prefetching in `Inbox` and `SlabJudge` | 4.07, 3.15, 3.08 | 1.06, 1.04, 1.21 | 93, 90, 111 | the same |

The row with no live path also sends no thin flow through a hub. Prefetching gains 2 to 8% on `orders` and nothing on `meridian`. It should go unless a run at full size shows more.

On real processes (`bench --core new --warmup 400`, 12 nodes and 3 hubs on four cores, 4,000 events a second, 300 rules, 700 epochs), once each:

| | verdicts | wrong | delay: median, 99th percentile, most |
| --- | --- | --- | --- |
| `orders`, seed 77 | 402,617 | 0 | 175, 362, 419 ms |
| `ads`, seed 78 | 326,777 | 0 | 187, 380, 449 ms |

H19's test passes at the old core's price. It prices counted units: the busy node counts about three an event, and a glance at an outlook counts as a sixteenth.

## The floor, and what is left

An event of `orders` brings 1.6 instances, 2.9 lookups, 2.7 rows, 1.9 matches and 1.1 answers, of which 87% bring only coverage. At about 12 scattered cache lines an event, and 15 to 20 ns for each miss in a batch,
the owner's floor is about 0.25 µs. The array prototype ran this trace on the same cores in 1.23 µs an event, of which about 0.8 was the owner's.

The live path takes about 3.3 µs there, a quarter of the monitors' time. Finding triggers adds 0.6 and writing records 0.9. The obligations' codec took about a fifth, and the settler a quarter. No line of the live path has over 1.1%.
Three quarters of all time goes by the row, and the prototype has 1.2 rows an event where we have 2.7. **So the next step is one row for each event, key and place,** with a bundle of questions that the settler answers
from one probe. That changes the protocol and the settler.

## What failed

- The first version scanned a batch's readers at each answer, and followed each match at once. Against the unchanged work on triggers and records, the owner cost 2.8. With alarms, an inbox and outlooks shared by formula, it cost 2.1. Those three were not measured apart.
- A rule had to earn each outlook with eight instances. Narrow rules then never had any, and an evaluation out of the cache took 3.5 µs.
- We guessed that hundreds of small steps a second were the cost. Taking a step at most every 50 ms saved about a tenth, and raised the 99th percentile from 357 to 566 ms.
- We guessed at code that was not compiled yet, but 98% of the samples were in the optimising compiler's. Huge pages that were touched beforehand saved both cores about 15%.
- A binary search for what each slot must hear did not lower the evaluations' share on `meridian`, whose nested rule has two proofs. Knowing one that is enough replaced it.

## Not done

- A single evaluation cannot be interrupted, and its work is counted by the facts that it reads, whatever the size of its formula. A rule that is costly at a settler is not helped or named.
- A key that repeats is asked once in each epoch, and its instances are evaluated one by one.
- In a simulated pause of 10 s all was on time 3.3 s after its end, but that second had 4.8 times the usual bytes. It holds the backlog, and parked instances that ask again.

## Guards

Each of these was taken out in turn. Within 120 seeds the simulator caught a gap that leaves an outlook in place, and both rules for merging windows. It missed four, which `LivePathTest` catches:
an outlook before epoch 0, a lost hub's matches in an outlook, the same in the inbox, and one alarm for an outlook with two proofs. `CostlyRuleTest` failed with no allowance.
