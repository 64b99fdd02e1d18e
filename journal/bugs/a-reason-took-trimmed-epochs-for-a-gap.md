# A reason took trimmed epochs for a gap

Found by the fault check's `crash-routers`, at 00813cf4.

**How it showed.** An instance that a later gap had rightly made `undecided` had the reason "running unknown at s0 +0", where that key was off.

**Cause.** On the default core, epochs that have left a journal look like a gap to an owner. A long instance has judged them by then, but its reason is written at the end.

**Fix.** A reason calls no state unknown in those epochs, and does not call them a gap.

**Tests.** `ReasonsTest.norIsOneWhoseEpochsHaveLeftTheJournal`.
