# Needless gaps

A model went through the gaps and doubts of sources that were listed as needless. After [the last round's regressions](checks-after-0-3-0.md#attacks-on-the-fixes), it took only fixes by which a node guesses nothing new: a writer states something that can be checked, or a successor learns what its predecessor knew.

Those are [a clean stop](a-clean-stop.md), [a post's digest](bugs/a-post-that-returned-left-a-gap.md#by-its-digest-fixed), [a writer's saved wait](bugs/k45-a-successor-forgot-a-wait.md), and [a mark for twins](bugs/a-post-that-lost-its-answer-counted-twice.md#the-original-alone-would-decide-twin-at-an-edge).

## By arrival, a process that restarts (K42)

| option | outcome |
| --- | --- |
| A process that stops cleanly says so, and leaves no gap | Not built. It can say that it has answered all posts, but not that nobody will find its port closed. Such a post comes up to `retry` later, and gets that time |
| Only a node's replicas take its posts | Not built. It breaks every writer that posts elsewhere, and a replica's restart still leaves the gap |
| Hold the seals for `retry`, and leave a gap only if an event comes meanwhile | [Built](wait-and-see-by-arrival.patch), and left out |

In the patch's test, a silent process leaves no gap if nothing comes, and does if a sale comes 8 s later. A busy source would gain only if its writers also marked their first attempts.
But a writer that fails at the closed port and gives up, as a plain `curl` does, gives the node the same calls as the first case. The manual assumes such a writer away, yet today its loss is a gap, and with the patch it is a false `broken`. So the gap stays. `RelayWatchTest` and `BlindSpotsTest` have the marked tests.

## What is left

A second model went through the rest. For each it first wrote down the run with a real loss that looks most like the healthy one. Where the node is told the same in both, no fix is possible.

| case | outcome | the healthy run, and the one with a loss |
| --- | --- | --- |
| K37: the oldest late events lose their fields | [Mended in part, and undone](bugs/k37-spans-of-late-events.md) | `LateMatchesTest` |
| K35, K38: a late event or a possible repeat cannot be moved | [Mended for sums](bugs/k35-a-late-event-could-not-leave-a-sum.md) | `RelocationTest`, `ReadAgainTest` |
| K46: a lone bad line is corrected | [Mended with an `id` that is a list](bugs/k46-a-lone-bad-line.md). Without one the runs are the same | `DoubtsTest`, `BlindSpotsTest` |
| K41: time with no connector counts towards the next outage | [The runs are the same](bugs/a-successor-overstated-an-outage.md#the-two-runs), even with whole ticks | `DroppedRecordsTest` |
| K47: a topic had deleted messages, and nobody could ask at the cluster's birth | [The runs are the same](bugs/emptied-topic-leaves-states-unknown.md) | `TopicReadingTest` |
| K43: a steady writer pauses without `until` | It still holds, from `max_pause` on. A writer that drops its posts sends the same. `until` and `max_pause` are the statements that excuse it | `BlindSpotsTest`, and `DoubtsTest.aHoleThatASteadyWriterNeverFillsIsAGapThoughLeadersChange` |
| K44: a steady topic pauses, with no `"ticks"` | It still holds, for every long pause. A producer that drops its records leaves the same messages. `"ticks": false` is the statement | `DroppedRecordsTest` (blind-spots), and `aLongHoleInASteadyPartitionIsAGapThoughNobodyWatchedTheBrokers` |
| `backtest` on `log.2030-01-30.0` and the next day's first file | [The files are the same](bugs/backtest-took-a-missing-file-for-empty.md#midnight) | `TraceTest` |
| K48: a restatement just after `apply` | [Built for new events, and left out](bugs/p105-a-restatement-right-after-apply.md#a-second-attempt) | `EarlyRestatementsTest` |
| K34, K36: a late trigger's rule has changed, or its time is a range | [Weighed, and not built](bugs/late-trigger-undecided.md#what-is-open). No proof is claimed | `LateTriggersTest` |
| A Java ledger starts while the cluster is away | [Weighed, and not built](a-clean-stop.md#java). No proof is claimed | `LedgerTest` |
