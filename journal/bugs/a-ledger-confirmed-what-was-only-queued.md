# A ledger confirmed what was only queued

Found by a model that tested the clients after a4497286.

**How it showed.** With its node down, `seal` and then `endThrough` of the same epoch gave a future that was complete at once. The program died, and the event was gone.

**Cause.** With nothing left to end, `endThrough` gave the ledger's own position, which includes all that waits.

**Fix.** That future completes once all that waits is saved.

**Tests.** `LedgerTest.endingWhatHasEndedIsConfirmedOnlyOnceThatIsSaved`.
