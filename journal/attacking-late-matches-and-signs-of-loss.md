# Attacking late matches, dropped posts and topics

A model that did not write them attacked [moved matches](moving-late-matches.md), [signs of loss](signs-of-loss.md) and the changes to topics, on four busy cores. The runs of the first two parts came before its own fixes.

## Moved matches: V1 and V4

`RelocationTest`'s random cases were widened for one run: 33 formulas, keys with hundreds of events, long counts, gaps, a node that lags, keepers, tiny limits that force totals and folding, and failovers. In 281 seeds, with 658,680 instances, no verdict differed from that of the sorted events. 44% were `undecided`, with gaps in two thirds of the seeds.

One case broke, found by reading: [a message that is read again counts twice](bugs/read-again-counts-twice.md). Added fields, and `find`'s inferred `met` under a retention, were only read. No fault was found there.

## Dropped posts: K1 and K17

Seven real processes took 50 sales a second, each paid at a node with a named writer and shipped at one with `"any"`. Writers posted at random processes, and every answer was recorded. No instance had two verdicts.

| fault | posts that were saved | posts that were dropped |
| --- | --- | --- |
| None; a leader killed; a leader stopped and started | all `met` | |
| 429 from a relay whose memory was full, and sent again | all `met` | |
| The same, and dropped | all `met` | 510 `undecided` |
| 503 while two replicas were dead, and dropped | all `met` | 1,080 `undecided` |
| A hole of 16 s with a failover | all `met` | `undecided` by `"any"`, but [830 `broken`](bugs/dropped-posts-with-no-gap.md) with a named writer |
| A hole of 34 s with a failover, in a second run | all `met` | 3,500 `undecided` |

Revocations and moves were not run.

## Topics: K3, K5, K20 and K21

- `KafkaUnderFaultsTest` passed with 900,000 orders, and so did `SinkHistoryTest`.
- `TwoBrokersTest` failed: a new reader reported no trouble while a deposed broker ran. Only replicas in sync were awaited, and the deposed one's connection was not ready yet. A new client now waits up to 2 s for every broker that has not refused. The test also checks five first looks, which failed before the fix.
- A transactional topic was read through 15 changes of its leader, with 431 aborted transactions. All 14,888 committed messages came once, with no gap.
- No default for `"ticks"` is both safe and spares every healthy topic, as the [proof](bugs/bursts-pass-for-dropped-records.md#why-no-design-can-do-better) says. But a steady past now counts against a habit.
- Bookmarks were only read, and not run with `lose-site`.

## Changed tests and proofs

- The test of `status`'s full count had been replaced by a weaker one, and is back as a known bug.
- `WrongClocksTest.anIdleSourceIsOnTimeAfterALongStop` still asks for one exact time, now an epoch earlier.
- `DoubtsTest.aLoneBadLineIsAGapWhateverFollows` is the safer test. Its argument holds only of a line with no readable id, so with one the gap may be needless.
- `LogSearchTest` stubs what the log keeps, so it does not test a real retention.
- The others are as strict as before.

The proofs about a silent relay, a pause of a topic and a revoked key hold. Those of [idle sources](bugs/idle-any.md) and [dropped posts](bugs/dropped-posts-with-no-gap.md) each claimed one case too many, and now say so.
