# K107: a batch or a restatement that was too large for the node

**Fixed.** Models had noted both in the fixes of [H39](h39-a-ledger-gave-up-on-its-own-request.md) and [W50](w50-a-gap-for-lost-events-asked-for-no-restatement.md).

**How it showed.** One batch that was within its epoch's limits, but too large for a request or the node's heap, stopped the Java ledger. And a restatement that was over an epoch's limit left a gap, at which `needsRestate()` asked for it again, so every epoch was a gap.

**Cause.** The ledger sent fewer batches, but never divided one. `needsRestate()` did not know that a restatement had made the gap.

**Fix.** The ledger halves such a batch until it fits. A single event that does not fit stops it, or leaves a gap if the caller has allowed that. After each restatement in a row that found its epoch full, `needsRestate()` waits twice as long, up to 4,096 epochs.

To spread a restatement over epochs would leave keys off meanwhile that are on. Never to ask again would miss a limit that was raised, or an epoch that other events had filled.

**Cost.** A refused request for each halving. States stay unknown until the limit is raised.

**Tests.** `LedgerTest.dividesABatchThatIsTooLargeByItself` and `leavesAGapForAnEventThatIsTooLargeIfItMay`; `WallClockLedgerTest.aRestatementThatNeverFitsIsAskedForLessAndLessOften`.
