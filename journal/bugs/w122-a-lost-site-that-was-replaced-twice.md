# W122: a lost site that was replaced twice forgot its gap

Found by a model that tested the loss of a site at e2d2d397.

**How it showed.** The ledger was told to go on from epoch 0, and 190 of 402 acknowledged events were never judged.

**Cause.** A process counted as a successor only if the generation just before its own was lost.

**Fix.** Any earlier lost generation counts.

**Test.** `LostSiteTest.aLedgerGoesOnAfterTheGapAtAnyAgeAndAfterAnyNumberOfReplacements`.

**Cost.** A journal that was lost again could not be sent again, until [a later fix](a-journal-that-was-lost-again.md).
