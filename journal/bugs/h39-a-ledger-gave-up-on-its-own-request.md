# H39: a ledger gave up on a request that it had made too large

Found by a tester of the clients, on real processes.

**How it showed.** Batches of 2,000 small events piled up during an outage of 4 s. Then a node with 512 MiB answered 413, "send less at a time", and the Java ledger stopped for good. All its waiting batches failed.

**Cause.** It joins batches up to 1 MiB as they are encoded, but the node counts what they take once decoded.

**Fix.** After a 413 that names no limit, it sends half as many batches in a request, until it has caught up. One batch that is too large by itself still stops it.
A tester of this fix had `WallClockLedger` make such a batch, of events with many short texts. That now counts what they take in the node's heap.

**Tests.** `LedgerTest.sendsLessAtATimeIfWhatHasQueuedUpIsTooLargeForItsNode` and `stopsIfOneBatchIsTooLarge`; `WallClockLedgerTest.norOnceItIsDecodedHoweverManyTheTexts`.

**Cost.** A refused request or two for each backlog.
