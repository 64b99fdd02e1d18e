# The fixed cost of replication

**Problem.** At full size Meridian took 90 cores, of which monitors took 26. An idle process took 0.09 cores, and the target is 0.02.
**The target is missed.** A fifth of the wake-ups and nearly a third of the system calls are gone, but only 6% of a node's processor time.

The trial is [a patch](the-fixed-cost-of-replication.patch) against `60cf3be1`. [Its simpler half](#what-was-taken) is in the product.

## How it was measured

Wake-ups are voluntary context switches from `/proc`, calls are from `perf`, and the profile is async-profiler's. Processes ran on the quick compiler, with TLS and a real disk, on four cores of a very busy machine.
**Counts repeat. Milliseconds moved by a sixth between runs**, so those below are from two builds side by side in one cluster.

- *Quiet* is Meridian on 4 nodes at 10,000 events a second, with 500 rules.
- *Idle* is six nodes whose sources seal by arrival, with no events.

| each second | quiet node | quiet process of the log | idle node |
| --- | --- | --- | --- |
| wake-ups | 709 to 549 | 1,320 to 1,053 | 669 to 509 |
| system calls | 2,494 to 1,708 | 4,162 to 2,976 | not counted |
| syncs of data | 31, as before | 74 to 69 | not counted |

On 32 idle cores, Meridian ran on 12 nodes at 30,000 events a second, three times each way. No verdict was wrong or late. These are medians, with ranges.

| | before | after |
| --- | --- | --- |
| a node, ms a second | 154 (150 to 163) | 145 (144 to 147) |
| its wake-ups | 702 | 548 |
| a process of the log, ms a second | 249 (246 to 287) | 244 (228 to 251), so no gain is shown |
| its wake-ups | 1,726 | 1,369 |
| delay: median; 99th percentile, ms | 90; 289 | 90; 286 |

**The fault check's `quick` failed**, in its one run, with seed 626643. It broke four promises of time: `on-time-again`, `undecided-in-time`, `back-in-time` and `others-keep-coming`. It found no wrong or lost verdict.
Its four cores were shared with other test runs and were full throughout, and verdicts were 13 s late before the first fault. That is the likely cause, but the build before was not run beside it. So it is not shown that failover is as quick as before.

## What each change gains

At an idle node, unless it says otherwise. Only the last two rows were run apart. The others were run together, and are told apart by their threads.

| change | wake-ups a second | ms a second |
| --- | --- | --- |
| The submitter sends an entry of up to 32 KiB, and the network's thread takes a plain reply (`Sender`) | senders of a quiet node: 53 to 21 | with the next two rows, Ratis's threads 22.1 to 18.9, and the writer 3.7 to 4.7 |
| A reply about entries that are committed does not wake Ratis's leader thread | quiet: 29 to 21 | |
| The applier keeps its signal, and does not poll (`RatisUpdater`) | quiet: 41 to 30 | |
| The receiver finishes an append itself (`RatisExecutor`) | 20 to 0 | 9.2 to 8.7 |
| A timeout is set only for a call that is still open after a while (`Timeouts`) | 48 to 17 | 1.4 to 0.6 |
| The supervisor and its watchdog had one latch, so each timeout of one woke the other | 60 to 30 | 7.6 to 5.3 |
| `CoreWaits` keeps its files open | calls: 429 to 152 | 1.9 to 1.0 |
| All replicas of a process hold their rounds together, with warm caches. Run apart | the same | 6.5 to 4.4 |
| Netty's pooled allocator, without leak detection. Run apart, and **not kept** | the same | 81.0 to 80.9 in all |

Three more were not measured apart:

- A frame is one buffer. In a quiet node's profile, the copy port went from 11.5% to 9.9%, with fewer wake-ups too.
- A group whose processes have room sends its pulses every 12 s, not every 1.2. By arithmetic that was a fifth of a healthy node's calls. A rise is still told at once, and under overload nothing changes.
- A checksum's entry takes waiting proposals along, if they are half due. That can save a third of the entries where a commit takes over 10 ms, and delays nothing.

Ratis's applier could also miss a commit that came just before it waited, and then slept for 100 ms. We read that in its code, and did not see it happen.

## The floor, and what is left

A prototype with one event loop, one thread for syncs and no library took 24 ms and 144 wake-ups a second for the same ten batches. Ratis alone, driven from an event loop, took 56 ms.
An earlier trial that did all sending and receiving on the caller's thread, unsafely, and with fewer timers, took a shell of 111 ms to 100. So what hops can give is now mostly taken.

**A wrong guess** was that time would fall with the wake-ups. The work moves to the other thread, and its code is just as cold there. The profile stays flat, and packing is 7% of a quiet node and 0.6% of an idle one.

| left at an idle node | ms a second | what would remove it |
| --- | --- | --- |
| ten entries on three replicas: Ratis, the copy port, receivers and the writer | about 50 | one entry that seals many empty epochs ahead. A successor must then treat them as sealed, which changes what a source's failover costs |
| the source's tick, every 20 ms | 21 | to sleep until the epoch ends. But the pause between ticks is how a source notices a stall, from 250 ms on, so more gaps could follow |
| the monitor and its links | 8 | the same entry |
| rounds | 4 | nothing that keeps failover as quick |
| the witness's file, written and synced each second | 3 | writing it in place, which a reader could see torn |

Two options were weighed and not built:

- **To send the third copy only with heartbeats** would save a third of the followers' work, or about 8% of a quiet node. But each pause of the one prompt follower would delay answers, and the third copy would lack up to 300 ms.
- **Fewer entries in the verdict log.** An earlier trial cut its syncs from 136 a second to 75 with 50 ms between entries, and to 89 by letting the checksum wait. Each made the median verdict 10 ms later.

## What was taken

The product has the kept signal, `Timeouts`, the second latch, the common rounds, the frame in one buffer, and the rarer pulses. The rest gave under 2% together, and sends under Ratis's lock or replaces its executor.
Two clusters of the quiet kind ran at once on the same four cores, one with each build. This is one pair, without compilers and collectors.

| | before | after |
| --- | --- | --- |
| a node: ms and wake-ups a second | 150; 742 | 143; 634 |
| a process of the log | 194; 1,779 | 186; 1,598 |

The fault check's `quick` ran with seed 626643, once in each way, on four cores. No run had a wrong or lost verdict. Where the cores are full, the two builds differ in both directions.

| options | cores, when healthy | without | with |
| --- | --- | --- | --- |
| none | full | broke four promises of time | broke three |
| `--crowded` | 77 to 100% | held | **broke `on-time-again`**: nine verdicts of the cold start, before any fault |
| `--crowded --lean` | mostly half idle, once warm | held; back 0.9 s after a kill and 2.8 s after a pause | held; 1.1 s and 2.7 s |

**At full size replication still took 44 cores,** in a run with [the budget for packing](packed-copies.md#a-leader-that-is-short-of-time) and without these changes. By its profiles, about 6 apply the verdict log, 7 pack and unpack, and 31 are the cost of each batch. That has no hot spot. This is a quiet node here, on the quick compiler:

| thread | share of the process, without packing |
| --- | --- |
| the copy port: TLS and sockets | 10.5% |
| the log's writer and its syncs | 6.1% |
| our writer, mostly in Ratis's handling of a client's request | 5.6% |
| the applier | 4.6% |
| the supervisor and its watchdog, before these changes | 4.8% |
| receivers; senders; Ratis's two other threads | 3.4%; 2.7%; 2.7% |

Ratis's metadata entries, its metrics and notices of commits were gone already. So the prototype's 10 cores need fewer appends, which delays saves, or several nodes in one log.

**Tests.** `WakeUpsTest` bounds the wake-ups of an idle group, and `TimeoutsTest` has the deadlines.
