# W50: a gap for lost events asked for no restatement

Found by a reader of the fix for [W26](w26-a-paused-ledger-sealed-what-it-had-not-watched.md), and then shown with a stub of a node. A tester of the clients showed it on real processes meanwhile.

**How it showed.** A `WallClockLedger` ran on a ledger with `declaringLossAGap`. Its node lost its disk, or an epoch was full, so the ledger declared a gap. `needsRestate()` stayed false.
A source that follows the documents thus never restated, its states stayed unknown, and the instances that read them ended `undecided`.

**Cause.** It knew only of the gaps that it had declared itself, and not of those of the ledger beneath it.

**Fix.** The ledger remembers the last epoch that it gave up. `needsRestate()` is true until a restatement has begun a later one.

**Tests.** `WallClockLedgerTest.alsoIfTheGapIsForWhatTheNodeHasLost` and `orForAnEpochThatWasFull`.

**Cost.** A source whose restatement is by itself too large for an epoch is asked for one again and again. Its futures fail, and name the limit.
