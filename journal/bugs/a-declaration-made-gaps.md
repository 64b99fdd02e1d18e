# Declaring a type turned a source's open epochs into gaps

**Found by** a model that tested 0.2.0. Gaps make the other rules' instances `undecided`, and states unknown.

**Cause.** A source vouched for a new type from its first open epoch, so each open epoch that had passed such a record over had to be a gap.

**Fix.** It vouches only from a second after its last open epoch. `apply` already refuses a rule that would read the type earlier.

**Cost and limits.** That rule waits about the lateness longer. The gaps remain if a new leader finds the type declared before any seal has recorded the promise, since its predecessor may have made one.

**Test.** `LiveSourceTest.aNewTypeIsVouchedForOnlyAfterTheEpochsThatPassedItOver`.
