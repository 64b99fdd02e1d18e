# P13: a later first epoch made every monitor seem far behind

Found by reading the code.

**How it showed.** It was found by reading. Ingest refuses a ledger that is 600 epochs ahead of a monitor which is working flat out. With `--first-epoch now` that distance was always billions,
so any second of steady work got the ledger a 429.

**Cause.** `JournalReplica` took the journal's epoch in the ledgers' numbering, and the monitor's in its own.

**Fix.** It translates the first.

**Test.** `JournalReplicaTest`, which fails without the translation. It tests the distance alone, since the refusal also depends on how busy a real thread is.

**Cost.** None.
