# P43: a ledger that declares losses a gap stopped if the loss came within an epoch

Found by a tester of the clients, on real processes.

**How it showed.** With `journal: local`, a node lost its disk after the first batch of an epoch, which its ledger had not kept. The ledger stopped with a 409, though it was opened with `declaringLossAGap`.

**Cause.** It declared only whole epochs before its oldest unsaved batch a gap.

**Fix.** It cuts the open epoch off as it does a full one: the futures of its remaining batches fail, and it ends as a gap.

**Test.** `LedgerTest.andThroughTheOpenOneIfItsBeginningIsNotKept`.

**Cost.** None.
