# A leaner monitor

## The problem

The aim was half of the monitors' processor time for an event, with the same bytes and verdicts. At full size most of that time is taken by quiet nodes, which run on the quick compiler alone.
Sums and steps more than tripled it there.

**It is nearly met for sums and steps, and missed for all else.**

| nodes' µs an event, and bytes that the cluster allocates | quick compiler: before | after | both compilers: before | after |
| --- | --- | --- | --- | --- |
| `meridian-money` | 32.3, 9,025 | **17.0, 3,112** | 12.3, 8,071 | 9.5, 2,572 |
| `meridian` | 8.6, 1,638 | 7.9, 1,547 | 3.8, 1,165 | 3.9, 1,118 |
| `orders` | 14.4, 2,362 | 13.0, 2,321 | 9.5, 2,074 | 9.3, 2,033 |
| `ads` | 17.4, 3,861 | 16.5, 3,731 | 12.5, 3,501 | 11.5, 3,375 |

**Method.** Single runs of a `LoadRun` on one thread, with 12 nodes, 5,000 rules and 3,000 to 6,000 events a second at each, for 9 to 18 seconds of events. Each node had a `PlanCache` of its own, as a process has.
The times are the thread's own. Before is `5e2e19f4`, and after is that with these changes alone. In every pair the bytes on the wire, a digest of all verdicts with their reasons, and their mean delay were equal.

The machine was overloaded, and equal runs on two cores differed by 30%. **So both runs of a pair shared one core at the same time**, and then runs that should be equal differed by about 1%. That inflates both, so only ratios count.
With both compilers these runs are too short for the compiler to finish, and differences under 8% mean nothing there.

On a second machine of 32 cores the two commits took turns at `bench-engine --nodes 12 --rules 5000 --warmup-seconds 12 --seconds 8`, with 36,000 events a second on the quick compiler and 72,000 on both. Its host was busy too.
No verdict was wrong. **Only the medians for sums lie outside the earlier ranges.**

| monitors' µs an event: the median of three, and their range | before | after |
| --- | --- | --- |
| `meridian-money`, quick compiler | 36.9 (27.8 to 50.4) | 17.8 (14.6 to 24.4) |
| the same, both compilers | 12.4 (9.8 to 17.2) | 7.6 (6.8 to 10.2) |
| `meridian`, quick compiler | 9.3 (8.0 to 13.9) | 9.0 (9.0 to 12.7) |
| the same, both compilers | 4.2 (3.3 to 6.9) | 4.5 (4.0 to 6.2) |

## Each change by itself

All on the quick compiler.

| change | where | gain |
| --- | --- | --- |
| The evaluator finds an aggregate by identity, and has no streams or capturing lambdas on the way to a sum | `meridian-money` | 19%; 9,110 bytes to 6,286 |
| A forecast of met is kept until the next match or gap, so the deadline needs no evaluation | the same | about 5%; to 5,706 bytes |
| Steps know their binders, and copy their table only when they add to it | the same | not measured apart; the jobs went from 11.6% of the time to 11.0% |
| **A `Balance`:** a linear comparison of sums is a row of whole numbers | the same | 15%, and 16% with both compilers; 5,539 bytes to 3,301 |
| The coders count bits by table, comparison and multiplication, and move four plain bytes | `orders`, `ads` | 4% and 4.5%; nothing with both compilers |
| An idle step makes no streams in the durable path; a met instance looks at the doubts once less; due epochs are hashed and then sorted | all four | 2% to 3.5%, measured together with the table of texts and the sizing of matches, which gave nothing |

A balance only ever says "met", and only where the evaluator would say the same with the same due epoch. A negative one, a gap or an overflow goes to the evaluator. `LivePathTest` compares the two after every answer.

**What the quick compiler makes dear** was not what we expected. A lambda that captures is made by a call into the JVM. A record's `equals` goes through method handles, and on a formula it walks the whole tree.
It has no instruction for leading zeros, trailing zeros, a count of bits, a swap of bytes or the high half of a product.

## What failed

- **Remembering the hashes of texts' stems and of series** in `KeyDigest`: 0.7% on `orders` and 2.5% on `ads`, and a loss of 1% to 3% with both compilers. Most keys there mix a unique id with other fields, so their series do not repeat.
- **More inlining** (`C1InlineStackLimit=40`, `C1MaxInlineSize` of 70 or 100, `C1MaxTrivialSize=12`): 2% to 5%. The first option alone gave nothing. We had expected the most from this.
- **The serial collector** in place of G1, for its cheaper barriers: nothing.
- **One table of recent texts for all batches**, in place of one for each: nothing.
- **Sizing an answer's matches by the last answer:** nothing, not even in bytes. Most are in a batch's first answer.
- **Skipping a sum's first evaluation** was only reckoned. A rule that its trigger alone breaks would be a whole window late.

## The roofline, and what is left

The prototype of arrays takes 2.5 µs on `orders`, and [the floor](the-new-cores-time-at-full-size.md) is near 2. Outside sums no method has over 3.2% of the samples, and most of the top ones are first reads.

| part of the nodes' time before these changes, on the quick compiler | `orders`, 60 nodes | `meridian`, 200 nodes |
| --- | --- | --- |
| the settler, with writing its answers | 24% | 18% |
| reading messages | 21% | 13% |
| judging | 14% | 21% |
| opening instances, and triggers | 15% | 19% |
| writing obligations | 11% | 6% |
| records for the log | 8% | 13% |
| the durable path, with nothing stored | 3% | 4% |

**We did not carry an epoch in reused columns.** Rows are in columns already, and what is allocated is mostly those columns: matches 20%, segments 15%, obligations 10% and slabs 7% on `orders`. They live for seconds, and some cross threads.
Copying and clearing arrays is about 1% of the samples, so we reckon that a pool would save the collector's time, which these runs leave out, and little of a monitor's. That was not tried.

These seem the largest things left:

- **The second compiler** takes a third to a half off. A quiet node could turn to it once its machine is calm, but a running JVM has no option for that.
- **Indexes.** `orders` files an event under up to eight keys, since rules with long windows keep theirs. Filing and joining are 12% to 17%.
- **Steps** still run as jobs, and are 13% of `meridian-money`.

The simulator's prices are as they were, since sixteen test classes take their timing from them.

## The whole cluster, against the release

`orders` ran with 60 nodes, 400,000 events a second and 5,000 rules on one machine of 32 cores, with seed 55123 and 240 epochs. The target is 14 cores, and on time. **Both are missed, and nothing was saved.**
The two commits ran in turn, three times each, with their defaults. All 15,902,987 verdicts of each run were right, and nearly all that were timed were late.

| | `2ac8620d` | `c68ac007` |
| --- | --- | --- |
| cores | 26.7, 27.3, 27.4 | 29.3, 29.7, 29.3 |
| processor time of the whole run, with its start, in s | 2,333, 1,968, 1,982 | 2,052, 1,980, 1,909 |
| median delay, in s | 19.6, 14.5, 14.8 | 12.4, 12.6, 8.7 |
| worst delay, in s | 36.6, 30.0, 29.8 | 28.5, 33.0, 26.1 |
| monitoring bytes an event | 6.4, 7.9, 7.8 | 10.5, 11.8, 12.5 |
| total share | 138%, 144%, 142% | 61%, 63%, 67% |

The host was busy during the release's first run. Both fill the machine, so the cores show what they could get, and not what they need. The monitoring bytes are half as many again.

### Where the bytes are

**The release had put work off, and the rest is the known price of the new core and of uneven saves.** The simulator ran the same workload for 120 epochs, once for each figure. `2ac8620d` runs the old core by default, and has only even saves.

| bytes an event | `2ac8620d` | `127eb18c` |
| --- | --- | --- |
| on time, with even saves | 10.1 | 11.2 |
| on time, with uneven saves | | 12.2 |
| overloaded, at about a third of the busiest node's need | 7.5 | 9.4 |

Overloaded, the release asked 1.5 million obligations in the measured seconds, against 3.0 million. So its 7.8 above is less than it needs when on time, and 11.8 is what the new core needs. Overload made neither send more.
Uneven saves add 5,000 packets a second, mostly with hubs, whose slow nodes start further rounds. The tenth that is left is [the new core's](bytes-of-the-new-core.md#where-it-stands): it asks twice as many obligations, and has two thirds more messages between nodes when saves are uneven.

A throw-away patch counted each frame, with even saves:

| kind | on time | overloaded |
| --- | --- | --- |
| obligations between nodes | 5.49 | 4.08 |
| obligations to and from hubs | 0.84 | 0.95 |
| answers | 0.83 | 0.60 |
| cancellations, silence, watermarks and notices | 0.09 | 0.10 |
| checks of witnesses, and keys that are spelt apart | 0.23 | 0.19 |
| records for the log | 1.54 | 1.34 |
| the streams' headers | 0.45 | 0.40 |
| IP, UDP and DTLS, by subtraction | 1.7 | 1.7 |
| of all that, asked again after false matches | 0.01 | 0.01 |

We found no waste. **Nor did lanes show in the hubs' time:** this workload starts none, their upkeep had 1 of 91 samples of the hubs' steps, and the busiest hub took 0.25 cores against the release's 0.31, on shared cores. The commits before and after lanes were not timed.
