# P104: a new field froze the rules that read an older one

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** A rule summed `sale.fee` over a day. After a field of another event was declared, a change of that rule's limit was refused for a day.

**Cause.** A journal noted one epoch for all added fields, and each declaration replaced it.

**Fix.** It keeps a step for each declaration, and `apply` goes by the first that has all the fields that a rule reads. A change may now also declare one field and alter a rule that reads another.

**Tests.** `NewFieldsTest.aNewFieldHoldsUpNoRuleThatReadsAnOlderOne`, `GoldenJournalTest.soDoesEveryNoteOfAddedFields`.

**Cost.** A journal's snapshot has some bytes for each declaration, from format level 5. Steps that a snapshot of level 4 had replaced are gone.
