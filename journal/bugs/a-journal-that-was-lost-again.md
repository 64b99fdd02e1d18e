# A journal that was lost again could not be sent again

Found by the model that fixed [W122](w122-a-lost-site-that-was-replaced-twice.md), by reading.

**How it showed.** After a site's recovery a node took epoch 4, and then lost its journal. It gave its ledger the position 5, so that epoch was a gap though the ledger still had it. A local journal did so with nobody's word.

**Cause.** A successor with an empty journal took all that the verdict log had for the stand-in's gap.

**Fix.** The control log [records where that gap ends](verdicts-wait-while-a-lost-site-is-replaced.md). The journal saves only that gap again, and the rest is an ordinary loss.

**Test.** `LostSiteTest.aJournalThatIsLostAgainIsSentAgainFromTheEndOfTheGap`, for local and replicated journals.

**Cost.** None beyond that record.

## What this fix broke

A model that tested it on real processes found two bugs.

| how it showed | cause | fix, and test |
| --- | --- | --- |
| A successor that had closed at epoch 61, and was lost again, closed at 21, where the old gap ended. Its ledger could not send the rest again | It closed after the gap if it had ever closed | Only if the close lies within the gap. The test above now closes |
| A source's successor was lost again before its first seal, and did not halt. With `--no-past`, 50 paid sales were `broken` | Posts that are not sealed leave no trace in the verdict log | A journal that finds the end recorded by another asks for the operator's word, and an HTTP source's gap again reaches the present. `LostSiteTest.aSourceThatIsLostAgainBeforeItsFirstSealHaltsAndEndsThatTimeAsAGap` |

So if a successor's leader changes between the record and the gap, the next one waits for `accept-loss`.
