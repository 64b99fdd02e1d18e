# The engine's speed

**The aim** is 500,000 events a second on one core with Meridian's 5,000 rules, and at most twice the time an event
with ten times the rules, a hundred times the shapes, or deadlines a thousand times longer.

**The rate is missed, at about 440,000; the three ratios hold.** A 32-core AMD EPYC virtual machine that ran nothing else, though
its host did. Three rounds of each commit in turn, each of six runs side by side on a core of their own, collector and compiler included:

    taskset -c N ./obligo bench-engine --nodes 8 --rate 100000 --rules 5000 --seconds 30 --strain NAME

| thousands of events a second | before (3f6b3a8) | after (6c3c8b3) | time an event against none, after |
| --- | --- | --- | --- |
| **as written**, the median of each round's three | 328, 333, 361 | **444, 421, 480** | |
| the least and the most of all nine | 321, 385 | 397, 483 | |
| ten times the rules | 352, 344, 351 | 421, 428, 438 | 1.05, 0.98, 1.10 |
| a hundred times the shapes | 262, 271, 281 | 333, 319, 381 | 1.33, 1.32, 1.26 |
| deadlines 1,000 times longer | 188, 195, 211 | 249, 231, 254 | 1.78, 1.83, 1.89 |

No verdict was wrong; with the longer deadlines they are not checked. That last ratio has little room left. The benchmark and its
heap are as they were. The two commits also differ by the settler's shards, whose part in the gain was not measured apart.

## The third round

We set out to avoid work rather than tune it, and mostly failed: what paid was again the layout of memory.

The work was done on a busy Intel Xeon machine, where the same commit gave 340,000 to 424,000. Side by side there, the final version was 19%
faster than its start (461,000 against 388,000), where on the EPYC it is 33%. On the Xeon a read that misses the caches takes 145 ns, or
1.5% of all that a payment costs; many at once take 7 to 14 ns each. A payment has 3.8 turns and 22 glances. At each end of a record its entry
is swept past 15 times, takes 6.5 bits to say whether it was touched, and has its slots visited 3.7 times.

Single profiles of the timed part (async-profiler, 0.7 ms, 3 million events). Parts that did not change differ by up to a tenth.

| design | commit | samples in that part, before and after |
| --- | --- | --- |
| **The sieve as one table** of numbers, read through once before an epoch, in place of a tree of objects | 9dd6790 | with the next, declaring 820 to 615 |
| **A page's rules in one row.** Entries no longer share lists, and the register no longer remembers lookups | 9dd6790 | reading entries 545 to 498, with a class fewer |
| **Glances by table:** the forecast of a rule's whole term, by its shape and sightings. It need no longer be flat | 9dd6790 | progressing cases 1,794 to 1,775: nothing |
| The same with a key of one word, and a strand's rules in one run; a case keeps its array of obligations | 02c8d67, 572d48f | with fetching ahead, 1,775 to 1,563 |
| A diary reads only the states that had events in the last epoch | 9dd6790 | 94 to 9 |
| A survey's witnesses are kept until others must be called | 02c8d67 | hubs 399 to 312 |
| Sent slips in pads by serial number, each found once for a letter; texts are measured only if some travel | 9dd6790, 89795a6 | reading answers 664 to 625, writing letters 288 to 250 |
| **The search for an endless claim's forecast begins at its near end.** In samples it lay within 7 epochs, of some 200 | 89795a6 | `./obligo simulate --seed 605` on two cores, 32 s to 23 |

Bytes did not move: 2.938 a payment before and after, by `RecordsBenchmark MERIDIAN 5000 140 37`. At 40 nodes and 200,000 events a second,
the links carried 2.694 bytes an event before and 2.697 after.

The price is memory in pages: 4 bytes for each instance, until the page is folded. That is about what the lists cost with ten rules
to an event, and more if hundreds of rules have the very same trigger.

### What failed, or gave little

- **Judging by table, as first built** (9dd6790, replaced in 02c8d67). We reckoned on 6% and got none. Its rows were cold again in every epoch,
  so a look cost what the glance had. Halving the instructions then gave far less than half. We think that a run is too short to
  hide the wait for its first row.
- **Coding decisions is as dear as it was** (1,285 to 1,234), after sweeps without branches and two ways of fetching ahead.
- **Searching the history** is too (455 to 466), though false hopes are now dropped without a branch. The wait only moved.
- **Cells an axis at a time,** and a four-way search for a symbol, are within the noise.
- **The compiler's settings:** no unrolling, no range-check elimination, AVX2, deeper or shallower inlining, further prefetch of new objects, plain
  object headers. None stood out from the 7% between two cores. No unrolling gave 6% in one pair of runs, and nothing in the next two.
- **Looking only 16 epochs ahead for a busy claim** left seed 605 as it was: its claims are not busy.
- **Trusting a profile's lines.** It blamed 2.8% on a switch over the three truths. With the switch gone the time turned up next door.
  Only whole parts can be trusted; `perf` and a disassembly of the running code showed which reads really wait.

### What is left

By the last profile: progressing cases 19%, coding decisions 15%, matching events and the history 12%, triggers 8%, reading answers 8%, coding entries 7%,
local questions 6%, opening cases 4%, global rules 4%. The aim needs 11% less. These were reckoned on paper, and not built:

- Coding an entry's decisions by classes of habit, and not by slots: 3%, but rule sets with over 64 deadlines would pay in bytes.
- Local questions about the past with no watch: 1 to 2%. Most of their cost is the search itself.
- Deadlines met from a page's own agenda, without waking the case: 2.5%, for a second way to reach a verdict.
- Nested windows on very hot keys are untouched: each open instance is still judged anew in each epoch.

## The second round

The rate was then about 350,000, on the same kind of machine. Three runs of each commit in turn, in thousands of events a second:

    taskset -c 0 ./obligo bench-engine --nodes 8 --rate 100000 --rules 5000 --seconds 30 --strain NAME

| as written | before (b403abd) | after (d5293f5) |
| --- | --- | --- |
| **one core**, collector and compiler included, both with the launcher's new heap | 233, 258, 269 | **341, 349, 367** |
| of that, the monitors alone | 277, 309, 322 | 411, 424, 445 |
| eight cores for the collector (G1) and the compiler, each with its own launcher | 179, 240, 330 | 303, 417, 430 |

Six runs side by side, five of them on one core each and the eight-core one above:

| strain, after | runs | time an event against none, run by run |
| --- | --- | --- |
| none | 296, 405, 389 | |
| none, without huge pages | 361, 377, 353 | |
| ten times the rules | 344, 322, 360 | 0.86, 1.26, 1.08 |
| a hundred times the shapes | 297, 305, 297 | 1.00, 1.33, 1.31 |
| deadlines 1,000 times longer | 219, 229, 216 | 1.36, 1.77, 1.80 |

No verdict was wrong; with the longer deadlines they are not checked. Runs of the same thing differ by a third, so only the
large differences mean anything. The last row has 90 seconds of open instances, over two million cases, and grows with the
run: it does not show hours of them.

**Some of the gain is the benchmark's own,** and we did not measure how much. It now warms up for 60 seconds of events within
the run that is timed. Its journals keep old epochs as bytes, packed outside the timed part, as real ones keep them on disk;
before, the collector copied every event. The first row leaves out what the heap's settings gave: with the old ones, one core did 150,000.

On one core the compiler took 21 of a short run's 54 seconds, so much of the old figure was warm-up. With that over, an event
took 3.5 microseconds, 0.3 of them in the collector. The profile was still flat.

The machine was shared, and its speed swung by half. So steps were compared by wall-clock samples (async-profiler, 0.5 ms,
1.4 million events, single runs), part by part, against parts that had not changed.

| design | commit | samples in that part, before and after |
| --- | --- | --- |
| **A glance** at flat terms with one witness, in place of progression. Instances are met a word at a time, and a case has no residuals until one is rewritten. Forecasts are rows of numbers, keyed by shape | 20f52e5 | progressing cases 2,260 to 1,700 |
| **The history in columns** of tested fields, with half a hash and a link in one word | 3470bad | with the packed journals, young pauses of 350-640 ms became 170-290 |
| **One bit for an entry's usual verdicts,** with the custom learnt for each mix of kinds | 3470bad | coding decisions 1,230 to 970 |
| The same in **one pass** over the slots, which are fetched ahead | cf014e4 | from 2.55 to 1.88 times the cost of coding entries |
| **A cell in one step** of the coder, from counts, in place of a step for each bit; the register remembers its lookups | f054c66 | coding entries from 0.83 to 0.39 times the cost of coding decisions |
| **Fetching ahead,** in short loops | 49c8252 | side by side: the history 529 to 115 (and 83 for the loop), cases 1,599 to 1,223, answers 1,110 to 744; in all 11% |
| Watches chained by number, no counters for a first match, letters sorted as numbers | 49c8252 | not measured apart; they are meant for G1's cards at a busy settler |
| **Rewriting alike instances once** at a checkpoint | f88906d | long deadlines from 2.25 times (one run) to 1.77, with the new heap |

Records did not grow. Bytes a payment, by `RecordsBenchmark`: 2.538 to 2.532 for every tenth node, 2.935 to 2.930 for every
37th, and 1.970 to 1.966 for `holds-only`. The first round's try at one bit had cost up to 3.5%. It had one custom for all, so
every wire was an exception.

Memory fell. A remembered hold is 24 bytes of a column, where it was three objects. A case lost its 54 bytes of residuals, and
an obligation went from 88 bytes to 72. An entry of a page gained 4, and a watch's place in its table 24.

### What failed, or gave little

- **The glance gave a quarter, where we reckoned on two thirds.** A case has four turns in its life, and what a turn costs
  whatever it decides (its page, its agenda, its obligations) is as much as the terms were.
- **Remembering an event's rules by its cells** missed about seven times in ten at the owner, by the time left in the sieves, and
  cost more than it saved. Amounts have many cells. The register sees their floors, which repeat, so it alone keeps this.
- **Fetching the rules of all open entries** in the decisions' codec cost 236 samples and saved about 160. Now it fetches only those that are touched.
- **Several short runs as a warm-up.** Each begins and closes a cluster, and the compiler was still at work in the fourth.
- **Huge pages** gave 411,000 against 356,000 in one pair of runs, and nothing clear in the three above. The benchmark has them
  on, and the nodes do not. A young space of 4 GB, deeper inlining and no unrolling gave nothing.
- **The first round's "deadlines cost 0.94"** was of a run too short to reach a checkpoint. That rewrites every old case, and was
  a quarter of the time before alike ones shared the work.

### What was left

By the last profile: progressing cases 20%, coding decisions 14%, matching events and the history 9%, triggers 8%, coding entries 7%,
reading answers 7%, writing letters 6%, local questions 5%, global rules 5%, opening cases 4%. The collector comes on top.
The aim needs 30% less, and we know of no one change that gives over 5%.

- Whole cases by table. Merchants, currencies, channels and amounts make too many sets of rules: see the owner's misses above.
- Local questions about the past with no obligation and no watch. We reckon 4%, for a third way to judge an instance.
- Nested operators with no deadline at a group are still slow: `./obligo simulate --seed 605` takes over 30 seconds. Three fifths
  of that is the search for forecasts, each step of which tallies all the members' sightings anew.

## The first round

On a quiet 32-core AMD EPYC machine, three runs of each commit in turn, of
`./obligo bench-engine --nodes 8 --rate 100000 --rules 5000 --seconds 10 --strain NAME`, the four strains side by side. The
engine has one thread, but **the collector and the compiler had other cores**. Thousands of events a second:

| strain | before (61be9e8) | after (b92d6fe) | after, monitors alone (median) | time an event, against none |
| --- | --- | --- | --- | --- |
| none | 162, 248, 243 | 343, 302, 320 | 382 (276 before) | |
| ten times the rules | 154, 233, 238 | 296, 308, 304 | 369 (273) | 1.05 |
| a hundred times the shapes | 112, 149, 136 | 210, 195, 201 | 224 (146) | 1.59 |
| deadlines 1,000 times longer | 180, 286, 288 | 344, 335, 339 | 403 (324) | 0.94 |

The first two columns of figures include the log's register. Verdicts are checked in the first three strains, and none was
wrong. A run of 10 seconds never reaches the long deadlines, so that row does not show hours of open instances.

With **everything on one core** (`taskset`, one run each, after only), it is 150,000 with the launcher's heap and 195,000
with `-Xms3g -Xmn1g`. On one core the JVM picks the serial collector, whose young space stayed at about 17 MB under the
launcher's `-Xms64m`, so every case is promoted. That core also compiles the engine, and collects the generator's garbage.

### The problem, and how we knew

`./obligo bench-engine --nodes 8 --rate 100000 --rules 5000` gave 160,000 events a second on a busy machine. The profile
was flat: no method had over 5% to itself. By part: progressing cases 32% (nested claims 13%), admitting watches 11%, the
register 11%, matching events 10%, reading answers 7%, writing records 7%, finding triggers 6%. Half of the garbage came
from progression, nearly all of it from nested claims that the memo had missed.

On that machine wall time swung by a factor of two, and it has no instruction counters. So steps were compared by CPU
samples (async-profiler, 1 ms) inside the timed part, and by the share of the part that was changed. These are single
runs of 1.4 million events, warm-up included; differences under 5% mean nothing.

| after | CPU samples | allocated |
| --- | --- | --- |
| the start | 7,841 and 7,788 | 1,888 MB |
| forecasts, and residuals left alone (e34771f) | 6,842 | |
| agendas in arrays, searches that stop at their window, a shorter search for forecasts (42b865b) | 6,666 (serial collector) | |
| searches in bunches, bits by the word (2f316d8) | 6,626 and 6,464 | 1,200 MB |
| the forecasts' hash mended, and small things (f7c0be0) | 5,198 and 5,720 | 910 MB |

With C1 alone, as small processes run (24 nodes, 60,000 events a second), two runs side by side took 9,719 samples before
and 7,310 after. Bytes did not move: 7.0% at 40 nodes and 200,000 events a second.

### What was kept

- **Forecasts in place of remembered steps.** A step depended on the progress mark, so each claim met the memo anew at
  every epoch of its life. A forecast ("if nothing more is sighted, false at +35") depends only on the sightings. Knowledge
  never undoes a truth, so one forecast serves every wake, and the claim is rewritten only when its nodes' marks lie on both
  sides of that epoch, or there are gaps, groups or many sightings.
- **A residual that can only wait is left as it is,** until 64 of its epochs are over. Most instances now keep their rule's
  own term for life, where each wake used to store new terms into an old object. Explanations still rewrite at every step.
- **A case drops the obligations that no open instance reads,** so those about the past die young. For 76,000 open cases,
  81,504 obligations are alive where 231,678 were, and the 312,000 rewritten terms are gone.
- **Agendas are arrays with holes,** not linked rings: no neighbours to touch, and a smaller entry.
- **The history is searched for alike watches together,** first in one short loop that discards the hopeless, so that the
  processor waits for many cache lines at once. Recall fell from 11% to 8%. A chain is left at the window's first row.
- **Questions are made with plain loops.** With many shapes nearly every event has a question of its own, and the streams
  in that constructor were 7.6% of the time. Now 2.2%.

### What failed

- **Our own hash.** It added the claim's hash to the sighting's epoch before mixing, so "deadline 29, sighted at 5" fell on
  "deadline 30, sighted at 4". We put the misses down to a cold memo for three rounds, and made them cheaper, before the
  garbage gave it away: 29% of it still came from working out forecasts.
- **Matching events in bunches** gained little: about 6.7% of the time before and after. Looking at watches got cheaper
  (4.2% to under 2%), and the extra pass took most of that back.
- **One bit for "the usual instances are decided"** in place of a bit for each. Coding decisions fell from 11.7% of the
  time to 8.3%, but records grew from 0.575 to 0.595 bytes an event. Using it only while one deadline has passed: 8.9% and
  0.579. Bytes matter more, so neither was kept.
- **Touching cases ahead of progressing them,** 32 at a time, only to fill the cache: 21.7% to 20.7%. Not worth code that
  computes nothing.
- **Transparent huge pages:** 5,497 samples against 5,720, within the noise, and small processes would pay in memory.
- **Splitting a repeated reason once** was meant for the flood of undecided verdicts at a close. With C1 the close took
  1,546 samples before all this work and 1,481 after. Two thirds of a close is the arithmetic coding of evidence, bit by
  bit, and that is untouched.
