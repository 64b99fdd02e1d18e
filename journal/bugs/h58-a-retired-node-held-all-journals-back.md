# H58: one open instance of a retired node stopped the trimming of every journal

Found by a tester of the fix for W38, on real processes.

**How it showed.** A till closed while a sale had a day to be paid. No journal was trimmed any more, the bank's disk filled, and its ledger was refused, even the payment that would have ended the wait.

**Cause.** An instance's age is counted in its own node's epochs, which stand still after a close. One of the last 300 epochs was never old enough for a checkpoint.
Since W38, one of the last 1,500 also stayed brief for ever. Either kept the low watermark where it was.

**Fix.** Every instance of a closed node counts as old. So checkpoints hold it, and keep it for a restore once it is decided.

**Test.** Both cases of `RestoreTest.aRetiredNodesOpenInstanceHoldsNoJournalBack` fail without it.

**Cost.** A closed node's checkpoints hold its youngest instances too. No format changed.
