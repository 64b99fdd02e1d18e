# H124: a node whose adding was interrupted closed for good

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** `apply` was interrupted while it waited for `east`, and `west` was added first. `east` then closed, and could never be listed.

**Cause.** Numbers are given in order, so the version that added `west` also numbered `east`. A node with a number and no group counted as retired.

**Fix.** A node is retired only if some version has listed it. That alone would have let a silent `east` hold back every journal for ever, so hubs also leave such a node out of the low watermark. It has no instances that could need anything.

**Tests.** `NewNodesTest.oneThatNoVersionHasListedIsNotRetired`, `QuietChangesTest.aSilentNodeThatNoVersionHasListedHoldsBackNoJournal`.

**Cost.** None was seen.
