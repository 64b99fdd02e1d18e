# Against a Flink job

**The question.** Someone with Meridian's problem would first think of sending every event to Apache Flink. What does
Obligo gain on that, and what does it cost?

**The answer.** Obligo sends a fifteenth of the bytes between nodes, or a seventh of those of a forwarder that knows the
rule. On everything else that we measured, Flink wins by a wide margin: with the same one rule it takes about a
fourteenth of the CPU and an eighteenth of the memory, and its median delay is 6 ms against 225. Obligo is for those
who pay for the traffic, or may not gather the events. With a few rules and a free network, use Flink.

## How

[`baselines/flink`](../baselines/flink/README.md) has the job, the commands, and a table of what is not equal. In short,
**Flink checks one rule, compiled in, with no journal, no verdict log and no TLS, in one process.** Obligo has all
three, and 40 node processes and the log's. Each run gives both the same events at the same moments, on one machine:
32 AMD EPYC cores with nothing else running, over loopback. `meridian`, 40 nodes, 200,000 events a second, seed 1, 240
epochs of warm-up, then 60 s. Flink 2.3.0 on Java 17. Every run on that machine is here. Three figures are three runs,
and one stands for all three where they agree to its last digit or nearly.

## Obligo as it is meant to run, at `6eb3f84`

| | Obligo: 5,000 rules, replicated | Flink: 1 rule, whole events |
| --- | --- | --- |
| verdicts checked, and wrong | 39,133,399, and 0 | 3,700,959, and 0 |
| bytes an event | **3.23** | 49.33 |
| byte share | **6.5%** | 99.8% |
| lean share | **14.0%** | 213% |
| total share, with replicas' copies | 111.4% | **99.8%**, with no copies |
| message share | 1.48% | **0.20%** |
| cores | 7.84, 7.65, 6.66 | **0.29, 0.29, 0.27** |
| MiB, largest process | 766, 611, 693 | **506, 484, 474** |
| MiB, all processes | 12,927, 11,332, 11,365 | **506, 484, 474** |
| delay p50, ms | 163, 162, 154 | **7, 7, 6** |
| p99 | 297, 297, 280 | **24, 26, 22** |
| maximum | 426, 437, 409 | **47, 37, 35** |
| p99 of `broken` | 290, 288, 272 | **29, 29, 25** |

Obligo gives 10.6 times the verdicts, so for each it spends about 2.5 times Flink's CPU. In the first run a verdict of
the early warm-up took 1,489 ms.

Three earlier runs, at `f8eeac5`, were worse in Obligo's tail: p99 320, 336 and 320 ms, and maxima of **1,206, 1,193 and
1,264**, on 7.93, 7.65 and 7.85 cores, with the same shares. The benchmark then closed every node straight after the last
epoch, which ends all open instances at once. Since `2ae7e23` it waits first. That is the likely cause, but other
changes lie between the two commits too. Flink in those runs: p50 7, p99 24, 23 and 24, maxima 43, 37 and 33, on 0.29,
0.28 and 0.30 cores.

## The same one rule, at `f8eeac5`

This is as near to like for like as we can make it. Flink is sent only holds, captures and releases, with no payload.

| | Obligo: 1 rule, local journals | Flink: 1 rule, lean events |
| --- | --- | --- |
| verdicts checked, and wrong | 3,725,895, and 0 | 3,700,959, and 0 |
| bytes an event | **1.95** | 13.28 |
| byte share | **3.9%** | 26.9% |
| lean share, for this rule | **14.6%** | 99.4% |
| total share | **4.7%** | 26.9% |
| message share | 0.48% | **0.20%** |
| cores | 3.60, 3.86, 3.45 | **0.26, 0.29, 0.25** |
| MiB, largest process | **431, 449, 447** | 503, 519, 508 |
| MiB, all processes | 9,014, 9,075, 9,023 | **503, 519, 508** |
| delay p50, ms | 225, 225, 224 | **6, 6, 6** |
| p99 | 260, 256, 254 | **19, 19, 19** |
| maximum | 474, 483, 468 | **28, 29, 26** |
| p99 of `broken` | 250, 250, 246 | **22, 21, 20** |

Obligo's further verdicts are the `undecided` of the closing, which Flink is not told of.

## Flink alone at full size, at `6eb3f84`

We wondered whether one central job would be the bottleneck. For one rule it is not. With 400 nodes, 2,000,000 events a
second, whole events, parallelism 8 and a 2 GiB heap, none of 36,592,981 verdicts was wrong. It took 1.74, 1.89 and 1.73
cores, and 1,297, 1,261 and 1,222 MiB. Delay p50 was 25, 28 and 25 ms, p99 136, 216 and 137, and the maximum 388, 494
and 276. The forwarders and the oracle shared its machine.

## What the figures say

- **The baseline is real.** The kernel counted 99.8% of `central_bytes` on the way to Flink, and 99.4% of
  `lean_central_bytes`. So the shares that we quote are against something that a user can build.
- **Replicated journals cost more bytes than central forwarding does.** They stay within a site, and forwarding need
  not, but on a network where all bytes cost the same only `journal: local` saves any.
- **The message share flatters us.** Its definition takes one message an event. A forwarder that batches by epoch sends
  fewer messages than Obligo does.
- **Obligo buys bytes with delay.** It syncs each batch, lets news wait for company, and commits each verdict to a
  replicated log. Flink does none of this. Loopback adds no distance to either.
- **Much of Obligo's CPU does not depend on the rules.** One rule with local journals takes about half of what 5,000
  take with replicated ones.
- A forwarder for this rule could be leaner still, and send only ids and `settle`. Half the events have an id that
  it must send, so with whole ids it cannot go under 8 bytes an event. That is arithmetic; we did not build it.
- We do not know what 5,000 rules would cost in Flink. It would need a rule engine, which we did not write.

## Giving Flink its best

Six settings ran side by side for 20 s, at 40 nodes and 200,000 events a second, on a heavily loaded machine. So only the cores
and the memory mean much, and they hardly differ.

| parallelism | buffer timeout | collector, heap | cores | MiB | p50, p99 ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 5 ms | parallel, 512 MiB | 0.24 | 514 | 20, 135 |
| 2 | 5 ms | parallel, 512 MiB | 0.25 | 521 | 16, 146 |
| **4** | **5 ms** | **parallel, 512 MiB** | 0.25 | 508 | 15, 140 |
| 2 | 1 ms | parallel, 512 MiB | 0.27 | 522 | 15, 208 |
| 2 | 5 ms | G1, 512 MiB | 0.27 | 531 | 17, 128 |
| 2 | 5 ms | parallel, 256 MiB | 0.27 | 476 | 17, 208 |

We took parallelism 4, which had the lowest median at no cost. The job manager and the task manager share one JVM,
which spares Flink a second JVM and a shuffle over the network. We did not measure them apart.

## The check can fail

Four bugs planted in the job, at 8 nodes and 40,000 events a second. Each made the comparison exit with 1.

| bug | wrong, of 137,310 |
| --- | --- |
| a deadline of 29 | 53 |
| a deadline of 31 | 9 |
| a reader's watermark follows its fastest node | 250 |
| releases are ignored | 13,534 |

Restoring the job from a checkpoint was never tried.
