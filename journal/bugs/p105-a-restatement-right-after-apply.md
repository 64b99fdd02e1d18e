# P105: an added state ignored a restatement that followed `apply`

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** A ledger restated as soon as `apply` had declared a state. The verdicts that read it stayed `undecided`.

**Cause.** The state began at its version's first epoch, about five seconds ahead.

**Fix.** The change logs the first epoch that no ledger has begun, and its states begin there. An epoch for each node was weighed and dropped: a ledger with a backlog would then be trusted for a restatement that it recorded before it knew the state, which gives false verdicts.

**What is left.** States still begin with their version if the same change declares their events, or if a node does not answer. A restatement in an epoch that another ledger had begun before the change does not count.

**Tests.** `NewStatesTest`.

**Cost.** A logged change may have one more number, from format level 5 (`verdict-records` 9 and `control-log` 4).

## A second attempt

A restatement now says which events it knew, so one from before the change cannot pass for that of a state with new events. [A patch](p105-new-events-count-early.patch) therefore lets such a state begin early too.

- It must not do so if only one of the two events is new. A ledger could then save the old one just before the commit, and be unable to send the new one that undoes it.
- With both new, its tests pass, across a restart, and so does `NewStatesTest`.

It was left out all the same. A monitor reads an event of a type that it has not heard of as undeclared, and only the version's start makes it wait for the declaration. Nothing showed that what it keeps of the epochs before that is read again, and the simulator makes no such change. A missed event would be a false verdict, and the gain is a few seconds.

A silent node no longer matters, since the change is then refused. For another ledger's epoch, the option above stays dropped. `EarlyRestatementsTest` has a marked test of each case.
