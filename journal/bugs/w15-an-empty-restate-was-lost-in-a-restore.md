# W15: the Java ledger lost an empty `restate` in a restore

Found by the review of `79f4c43`.

**How it showed.** A ledger sent `restate` on a batch with no events, and it was acknowledged. The cluster was restored from a copy made just
before. The ledger sent the rest again without that batch, so a state stayed on, and `met` became `broken`.

**Cause.** Such a batch does not move the node's position. The ledger rewound to the last batch that began at the position, which was the one after it.
Rewinding further would not have been enough: if nothing else was lost, the node takes the next batch with no 409, and the ledger never rewinds.

**Fix.** The batch that begins where an empty `restate` stands carries it along, whenever it is sent. A node that has it already ignores it.

A ledger also took any longer list of events for a later one. After a restore, the number of an undone event can belong to another, and what the ledger
had encoded would have been saved as that. It now stops, and says to open another ledger.

**Tests.** In `LedgerTest`: `sendsAnEmptyRestateAgainToANodeThatWasRestoredToJustBeforeIt`, `doesSoWhenTheNodesPositionDoesNotShowTheLoss`
and `stopsIfARestoreHasGivenTheNumberOfAnEventToAnother`.

**Cost.** A few bytes in one request after each empty `restate`.
