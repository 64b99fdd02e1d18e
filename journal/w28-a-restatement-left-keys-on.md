# W28: `WallClockLedger.restate` left keys on

Found by a tester of the clients, on real processes.

**How it showed.** A source recorded an event that turned a key on, and in the same epoch restated its states without that key. The key stayed on, and a rule was `broken` that should have been `met`.

**Cause.** The mark turns every key off as its epoch *begins*. Events that the epoch already had then applied after it.

**Fix.** If the open epoch has events, it is sealed first, and the restatement begins the next.

**Test.** `WallClockLedgerTest.aRestatementBeginsAnEpoch`. The test of downtime had recorded before it restated, and now does so after.

**Cost.** Events that are recorded in the rest of that epoch go into the next. A source that restates in every epoch more than once gets ahead of the clock.
