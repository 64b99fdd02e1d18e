# W34: a fresh copy of the log could not be restored once a ledger had caught up

Found by a tester of H42's fix, on real processes.

**How it showed.** A bank's ledger was away for four retentions. The log was copied, the bank sent its backlog, and a minute later the log was put back. The bank's monitor stopped for good.

**Cause.** The fix of [H42](h42-a-journal-was-trimmed-as-soon-as-it-was-let-go.md) counted a retention in the node's own epochs, and a ledger that catches up runs through several in moments.

**Fix.** A retention must pass in time too (`PastLowWatermarks`). Decided instances stay in checkpoints until the journal has released the epochs that decided them.

**Test.** `RestoreTest.alsoIfALedgerHasSinceCaughtUpOnSeveralRetentions`.

**Cost.** The journal of a ledger that is faster than the clock keeps all that it saved in the last ten minutes, by default, unless its disk is full. If the ledger then falls silent, that stays until it sends again. No format changed.

So a history that is fed at full speed is not trimmed for its first ten minutes. The reproduction of [W6](w6-local-journal-never-judged-after-damage.md) waits three for a trim, and can no longer set itself up.
To count a retention by how far the whole cluster has come, and not by the clock, would tell such a history from a ledger that catches up. A node does not know that yet, and it has not been built.
