# first-epoch-off-keys: a key that is off was `undecided` in a trace's first epoch

Found by a model that tested the fix of [the first restatement](first-restatement.md), which caused it.

**How it showed.** A trace began in mid-epoch, with states that begin off. `not locked(1)` in that epoch was `undecided` on the default core, and `met` on the new one.

**Cause.** The default core had one kind of gap, which hides both events and states. A gap that keeps states was told as such a gap, followed by a restatement.

**Fix.** `Gaps` has a set of its own for those epochs, which hides only events.

A restatement inside the gap would have needed no new set. But what two monitors of a node say is added up, and after a lost journal one may have restated an epoch that the other calls a gap. Its lost keys would then have been off.

**Test.** `RestatementsTest.aGapThatKeepsStatesKnowsWhichKeysAreOffButMayHideEvents`, with a failover and a switch of cores.

**Cost.** Version 13 of checkpoints and 20 of monitors' packets.
