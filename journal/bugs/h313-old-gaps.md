# H313: old gaps made each judgement dearer, and were written for ever

Found by a model that tested the limits of release 0.3.0.

**How it showed.** Beside 20,000 short gaps, none of 60,500 stored instances had its verdict 3 s after the last payment, and nor had 54,475 instances of a day's `sum`. With 100,000 gaps that no rule read, an owner with ten events a second sent 411 kB of copies a second.

| cause | fix |
| --- | --- |
| Each judgement copied every gap of its window into its facts | Facts refer to the `NodeGaps` of their place. A count or a sum asks only whether its window has one, and other forms walk those of the epochs that they read |
| A cursor's row held all gaps of its source, and was written with each commit. So did a `FiledIndex` | Each gap has a row of its own (`StoredGaps`, version 10 of the state store). The old lists are still read |
| No gap was ever forgotten | Those go that end before the first epoch that any stored row reads |
| Each new gap had all stored instances judged again | Only if some row's rule can be decided sooner by one. A single count or condition cannot, and nor can a rule that reads only states |
| A look-back was told all gaps of its window, in each epoch anew | A row that needs one match, or takes totals, is told the first |
| A hub that had had no answer yet took a day's look-back for a recent window, and passed on only a prefix of its key. The store's index cannot find a prefix, so the settler read the journal | No window is recent until the time is known. `PileUpTest` showed this one |

**Why a forgotten gap cannot pass for covered time.** A row that is stored reads nothing before `RowSummary.firstReadFrom`. A row that comes later is told all gaps of its window with its first answer, as it is by a source that is new.
Our first plan took the bound from the rules' look-backs. That is wrong for a late trigger, which reads from where it belongs, so the bound is measured on the rows. It goes by the oldest row and not by the oldest open instance, since the loss of a partition opens all rows again.
To leave one long gap in place of the forgotten ones would have been safe too, but a later rule with a longer look-back would then be needlessly `undecided`.

**Result.** In the three reproductions no verdict is owed, and the owner sends 7 kB a second. See also [what piles up](../what-piles-up.md).

**Tests.** `PileUpTest` and `GoldenHeardTest`. The simulator finds a false verdict without each of the guards `gaps-of-open-rows`, `gaps-of-look-backs` and `first-gap-of-a-window`.

**Cost.** A format. By estimate, a gap that is still read takes about 250 bytes of heap, where it took 90. A store that an earlier release wrote forgets no gap, and reviews its rows for each, until those rows have gone.

## Still open

H313-rest:

- A look-back that counts, adds up or tests the order is still told all gaps of its window, once for each batch: 240 kB a second for 5,000 gaps. Only the asker knows that one gap would do, and its rows are shared between windows. The flag `isDueAtEnd` nearly says so, but so far a mistake in it only delays.
- A new gap still has all of an owner's rows judged again, if one of them is of a rule with several parts or nested windows.

`PileUpTest.andBesideTenTimesTheGapsInASumOfThePast` is expected to fail.
