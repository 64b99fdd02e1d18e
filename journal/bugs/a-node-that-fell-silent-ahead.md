# A node that fell silent ahead gets a full one refused

Found by a model that did not write the gate, with simulated ledgers that resend a backlog. Its id is `silent and ahead`.

**How it shows.** A node has no room for more instances, and those that are open wait for another node. That one stops some hundreds of epochs ahead of the first. The first's ledger then gets status 429, though waiting frees no room.
The longest refusal was the gate's limit of 90 s. Nothing is lost, and the verdicts are right.

**Cause.** [The gate](../a-gate-for-ledgers.md) refuses while the awaited nodes go on, and tells that by probes. Those began at the owner's own epoch and moved four epochs at each review. So a node that has stopped further on seemed to go on until they reached it.

**Fix.** A probe now stays open, so its answers say how far its node is. The node goes on only if a later answer says more than the first.

**Test.** `BackpressureTest.aNodeThatFellSilentAheadOfALedgerDoesNotGetItRefusedEither`, which saved 44 epochs of 200.
