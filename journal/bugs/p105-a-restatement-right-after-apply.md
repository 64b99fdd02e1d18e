# P105: an added state ignored a restatement that followed `apply`

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** A ledger restated as soon as `apply` had declared a state. The verdicts that read it stayed `undecided`.

**Cause.** The state began at its version's first epoch, about five seconds ahead.

**Fix.** The change logs the first epoch that no ledger has begun, and its states begin there. An epoch for each node was weighed and dropped: a ledger with a backlog would then be trusted for a restatement that it recorded before it knew the state, which gives false verdicts.

**What is left.** States still begin with their version if the same change declares their events, or if a node does not answer. A restatement in an epoch that another ledger had begun before the change does not count.

**Tests.** `NewStatesTest`.

**Cost.** A logged change may have one more number, from format level 5 (`verdict-records` 9 and `control-log` 4).
