# A journal that was lost again could not be sent again

Found by the model that fixed [W122](w122-a-lost-site-that-was-replaced-twice.md), by reading.

**How it showed.** After a site's recovery a node took epoch 4, and then lost its journal. It gave its ledger the position 5, so that epoch was a gap though the ledger still had it. A local journal did so with nobody's word.

**Cause.** A successor with an empty journal took all that the verdict log had for the stand-in's gap.

**Fix.** The control log [records where that gap ends](verdicts-wait-while-a-lost-site-is-replaced.md). The journal saves only that gap again, and the rest is an ordinary loss.

**Test.** `LostSiteTest.aJournalThatIsLostAgainIsSentAgainFromTheEndOfTheGap`, for local and replicated journals.

**Cost.** None beyond that record.
