# H43: a restore stopped Java ledgers for an event that they never sent

Found by a tester of the operator's tools, on real processes.

**How it showed.** Version 2 declared `refund`. A `Ledger` was opened after that, and sent only sales. The log was put back to before version 2, and the ledger's next batch got 400, which stopped it for good.

**Cause.** A request bears the fingerprint of all the declarations that its ledger knows. A node takes that of its own, or of their beginning, but not that of a longer list.

**Fix.** After its first 400, a ledger names only the declarations up to the last type in each request. A request that does hold an undone event is still refused.

**Test.** `LedgerTest.goesOnAfterARestoreUntilItSendsAnEventThatWasUndone`.

**Cost.** A request that is refused with 400 for another reason is sent once more. After a 400, each request costs its ledger a digest of the declarations. No format changed.
