# A clean stop that overtook a restatement left a gap

A model that tested [run files](../a-clean-stop.md) saw needless `undecided` verdicts in a Java ledger's first seconds, and another found the cause. It was never released.

**How it showed.** A service restated from a thread of its own, as the manual says, and was stopped just after it had started. Some seconds of its time were a gap. In two runs on real processes, every such gap followed that thread's "the ledger was closed".

**Cause.** A closed ledger took any call for a lost event, and withdrew the note of its stop. `beginRestatement` waits for the next epoch, and every start asks for one, so an early stop often overtook it.

**Fix.** `beginRestatement` and `complete` still throw, but note no loss. Each change of a state is recorded apart from them, and the next run asks for another restatement. So all is as if the stop had come a moment sooner. A call of `restate` after the stop still counts as a loss, since a program may have no other way to tell of a change.

**Test.** `WallClockLedgerTest.norDoesARestatementThatTheStopOvertakes`.

**Cost.** None.
