# W156: abandoning after a leap gave up new instances

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** One ledger leapt an hour ahead while the others were silent. A rule at other nodes was then mended with `--abandon`, and 100 of 100 later sales were `undecided`.

**Cause.** Abandoning covers the old form's instances until the change starts, which is after the furthest node. The guard of [W53](w53-a-late-change-abandoned-new-instances.md) counted only waits for a look-back.

**Fix.** The change is also refused if the furthest monitor is over 600 epochs ahead of at least half of the ledgers that are sending. Silent and refused ledgers do not count, since abandoning may be what frees their nodes.

**Second fix.** That left a ledger which was far behind, and silent or in a minority. The change now notes the position of each node that is over ten seconds behind the furthest, and both cores abandon only the instances before it.
For a node that is down, its partition says how far it is. The default core's settlers do not know who asked for a subformula, so they give one up only if no node is spared in its epoch.

A node whose ledger is being refused for overload is not spared. It is behind because of the rule, and its backlog would fill it again, once for each `apply`.

**Tests.** `AbandonAfterLeapTest`, and `AbandoningTest.aNodeThatWasFarBehindLosesOnlyTheInstancesThatItHadBegun`.

**Cost.** After such a leap, no rule can be abandoned until the others have nearly caught up. `--abandon` gets status 503 while a node and all replicas of its partition are away. `control-log` is at version 5.
