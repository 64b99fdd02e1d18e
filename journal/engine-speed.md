# The engine's speed

**The aim** is 500,000 events a second on one core with Meridian's 5,000 rules, and at most twice the time an event
with ten times the rules, a hundred times the shapes, or deadlines a thousand times longer.

**The rate is missed; the three ratios hold.** On a quiet 32-core AMD EPYC machine, three runs of each commit in turn, of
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

## The problem, and how we knew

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

## What was kept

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

## What failed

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

## Not tried

By the last profile, progressing cases is 21% of the time, the register 15%, admitting watches 10%, matching events 10%,
writing records 9%, reading answers 8%, triggers 8%, writing letters 7% and opening cases 6%. No one change can close the
distance that is left.

- Progressing each distinct residual of a case once, and skipping those that are not due. A hold's ten instances are
  progressed about 22 times in all, and we reckoned that these would spare the cheapest third. That is arithmetic, not a measurement.
- Answering local questions about the past with no obligation and no watch. All of local settling is 6%, and most of it is the
  search, which would stay.
- Cases, obligations and watches as rows of primitive arrays. This is where the cache misses are, and the likeliest way to
  the aim. It means rewriting the owner and the settler into something much harder to read.
