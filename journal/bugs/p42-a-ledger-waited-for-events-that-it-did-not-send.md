# P42: a Java ledger waited for the log because of events that it did not send

Found by a tester of the clients, on real processes.

**How it showed.** An event had been added. While the log was away, a node that had restarted answered 503 to a Java ledger that sent only the first events. The same batch in JSON was saved.

**Cause.** A binary request names all the declarations that its ledger knows, and the node could not ask about the added one. The ledger named fewer only after a 400.

**Fix.** It also names only those that it needs once a request has gone unsaved for 3 s. It does not do so from the start, since a node must then work out a digest for each number of declarations, once.

Batches that share a request with an added event still wait with it, as part of P30.

**Test.** `LedgerTest.sendsTheFirstEventsToANodeThatCannotAskAboutAddedOnes`.

**Cost.** Such a ledger waits 3 s, once. Nodes work out those digests after any outage of that length. No format changed.
