# W34: a fresh copy of the log could not be restored once a ledger had caught up

Found by a tester of H42's fix, on real processes.

**How it showed.** A bank's ledger was away for four retentions. The log was copied, the bank sent its backlog, and a minute later the log was put back. The bank's monitor stopped for good.

**Cause.** The fix of [H42](h42-a-journal-was-trimmed-as-soon-as-it-was-let-go.md) counted a retention in the node's own epochs, and a ledger that catches up runs through several in moments.

**Fix.** A retention must pass in time too (`PastLowWatermarks`). Decided instances stay in checkpoints until the journal has released the epochs that decided them.

**Test.** `RestoreTest.alsoIfALedgerHasSinceCaughtUpOnSeveralRetentions`.

**Cost.** The journal of a ledger that is faster than the clock keeps all that it saved in the last ten minutes, by default, unless its disk is full. If the ledger then falls silent, that stays until it sends again. No format changed.

It also kept a history that was fed at full speed from being trimmed, which was [P41](p41-a-fast-history-was-not-trimmed.md).
