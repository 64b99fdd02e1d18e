# W28: `WallClockLedger.restate` left keys on

Found by a tester of the clients, on real processes.

**How it showed.** A source recorded an event that turned a key on, and in the same epoch restated its states without that key. The key stayed on, and a rule was `broken` that should have been `met`.

**Cause.** The mark turns every key off as its epoch *begins*. Events that the epoch already had then applied after it.

**Fix.** If the open epoch has events, it is ended as a gap, and the restatement begins the next. At first it was sealed. A second tester showed that this gave a false `broken`, since what was recorded in the rest of it missed a deadline there.

**Test.** `WallClockLedgerTest.aRestatementBeginsAnEpoch`. The test of downtime had recorded before it restated, and now does so after.

**Cost.** Instances that needed the silence of that epoch are `undecided`. A source that restates in every epoch more than once gets ahead of the clock.
