# P19: instances that were judged in slices waited for an absent node

Found in a review of the fixes for H3 and H4.

**How it showed.** The slices of H3 and H4 brought three faults. None gave a wrong verdict.

- An epoch was read only once all nodes had answered for it. So while one ledger was silent, no rule of a sliced event got a verdict, even if it did not read that node or the others proved it.
- A rule with no deadline whose own nodes had closed stayed open for as long as another rule of its event did.
- Residuals stayed as they were. So an instance with no deadline kept all journals from being trimmed, and read its whole past again in each turn.

**Fix.** A group that stands still gets a [scout](../mechanisms/default-core.md#a-window-that-does-not-fit), which reads on without the nodes that hold it up. A slice now has no end for each join whose nodes have closed,
and not only once all have. And a history now gives the residual of a single instance.

**Tests.** In `SlicedInstancesTest`, `anAbsentNodeHoldsUpOnlyTheVerdictsThatNeedIt`, `aNodeThatComesBackIsReadThoughAnotherIsStillAway`, `aRuleWhoseNodeHasClosedDoesNotWaitForTheOtherRulesOfItsEvent` and
`anInstanceWithNoDeadlineLetsTheJournalsBeTrimmed` failed before. `FormulaHistoryTest` holds copies and residuals to a timeline of all the answers.
With half of all answers made to start slices of 5 to 40 epochs, 490 seeds of ten of the simulator's modes found no verdict wrong, missing or doubled. In 50 of those a node was silent, and no verdict that did not need it took 6 s.

**Checked again.** A scout that had ended let its group leave memory, though one of the nodes that it had passed over had come back since the last review. A verdict which that node proved then waited for the other.
Now the group stays for as long as its last scout is out of date. `aNodeThatComesBackIsReadThoughAScoutHasEndedWithoutIt` failed before.

**Blocks of `on epoch`** got no scout at first. That is [H37](h37-a-sliced-block-waited-for-an-absent-node.md). Nor did a group whose slowest node kept moving, which is [P23](p23-a-slow-node-set-the-pace-of-sliced-rules.md).

**Cost.** A scout takes a copy of the histories and one more slice, and what it has read is read again once the node is back. A verdict that does not need an absent node is still late by up to 16 epochs or so for each
place at which nodes have stopped. An instance whose own nodes have closed may wait up to 1,024 epochs for its `undecided`. No format changed.
