# A node that fell silent ahead gets a full one refused

Found by a model that did not write the gate, with simulated ledgers that resend a backlog. Its id is `silent and ahead`.

**How it shows.** A node has no room for more instances, and those that are open wait for another node. That one stops some hundreds of epochs ahead of the first. The first's ledger then gets status 429, though waiting frees no room.
The longest refusal was the gate's limit of 90 s. Nothing is lost, and the verdicts are right.

**Cause.** [The gate](../a-gate-for-ledgers.md) refuses while the awaited nodes go on, and tells that by probes. Those begin at the owner's own epoch and move four epochs at each review. So a node that has stopped further on seems to go on until they reach it.

**Way round.** Send the batch again until it is saved, or give the process more heap.

**A fix** would have a probe's answer say how far its node is. Probes that leap ahead would only shorten the refusal.

**Test.** `BackpressureTest.aNodeThatFellSilentAheadOfALedgerDoesNotGetItRefusedEither` saves 44 epochs of 200.
