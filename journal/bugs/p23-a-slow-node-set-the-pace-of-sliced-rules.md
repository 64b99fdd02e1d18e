# P23: a slow node set the pace for all the rules of a sliced event

Found by a review of the fix of [P19](p19-sliced-instances-waited-for-an-absent-node.md), and then shown in virtual time. It was listed under H3.

**How it showed.** One ledger sealed an epoch in every five. All the rules of a sliced event fell behind with it, even those that did not read that node.

**Cause.** Only a group that stood still got a scout, and it dropped that as soon as it moved.

**Fix.** A group also gets a scout if it has read about all that some nodes have, and those are over `lag_epochs` behind. The scout is kept while they stay so far behind. It knows nothing of what they say after it began,
so it is replaced after 128 epochs, or once the group stands still, but never before it has reached the present. A group that overtakes its scout drops it at once, since journals are kept only for the group.

**Tests.** `SlicedInstancesTest.aNodeThatIsFarBehindButKeepsMovingHoldsUpOnlyTheVerdictsThatNeedIt` failed before. `aSlowNodeIsReadBeyondWhereAnotherHasStopped` is for a scout that is held up by a second node, and so never reaches the present.

**Cost.** While a node is that far behind, each new scout has the other nodes read the whole lag again. A node that is less far behind still sets the pace, so verdicts can be late by up to `lag_epochs`.
A verdict that needs both the slow node's news and far later events of the others waits for the next scout. No format changed.
