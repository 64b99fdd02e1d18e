# A halted source acknowledged posts

Found by a model that tested the operator's tools at 32e096cd.

**How it showed.** A source's three machines started with empty folders. `status` named the loss, but posts got 200. The operator put the proper folders back, as the runbook says, and 124 of 270 paid sales were `broken`.

**Cause.** A journal that had lost epochs, or could not tell yet, held back only its seals.

**Fix.** Such a source answers 503 to every post, as it does to a ledger.

**Tests.** `LostJournalTest.aSourceThatMayHaveLostEpochsSavesNoPostAndThenWaitsForItsWriters` fails without the fix.

**Cost.** After all three replicas have restarted, a source takes no posts until the verdict log has answered. A ledger is served after 5 s, since its positions show a hole. A post has none.
