# late-4: a callback that recorded held up the Java ledger's `close`

Found by a model that tested the clients against a healthy cluster.

**How it showed.** A service recorded a receipt once each sale was saved, with `thenRun`. `WallClockLedger.close` hung for 15 s and threw `Unavailable`, and 4 of 30 sales were never saved. None of those had been confirmed.

**Cause.** `close` flushed with the ledger's lock held. Callbacks run on the one thread that delivers, which waited for that lock in `record`.

**Fix.** `close` queues its last batch under the lock, and flushes without it. A second caller waits for the first on a lock of its own. A callback that records meanwhile gets `Unavailable`, as any thread does, and that epoch is a gap.
No other method waits for the delivering thread with that lock.

**Test.** `WallClockLedgerTest.whatIsChainedToAFutureAndRecordsDoesNotHoldUpClosing`.

**Cost.** None.
