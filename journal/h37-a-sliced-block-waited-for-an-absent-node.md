# H37: a sliced block of `on epoch` waited for an absent node

Found by a review of the fix of [P19](p19-sliced-instances-waited-for-an-absent-node.md), in virtual time. It was listed under H3.

**How it showed.** Under `always[0,3000] nodes(ack at others) >= 20`, with a small heap at the hub, one ledger went silent and the others had no ack. That breaks the rule, but no verdict came until the ledger was back.

**Cause.** A sliced group reads an epoch only once all its nodes have answered. A scout could decide only single instances, so a block got none.

**Fix.** A block gets a scout too. It decides the block's instances that are met or broken whatever the absent nodes say, and leaves the others open. It ends once the block can get no more instances and all the open ones are settled without those nodes.
`HeavyGroups` counts a scout's matches and history as its block's. A block holds the low watermark at its own slice, since a scout may have decided every instance that reads so far back.

**Tests.** `HeavyGroupsTest.aSlicedRuleDoesNotWaitForAnAbsentNodeWhereTheOthersProveAVerdict` failed before. So did `SlicedWindowTest.whileNodesAreAbsentAndOnceTheyAreBack`,
which holds each epoch's verdict to that of a large heap, while two nodes are away and after their return.

**Cost.** Such a verdict is some 16 epochs late for each place at which nodes have stopped. Each scout takes one more slice of the hub's room, so heavy rules may take turns sooner while a node is away. No format changed.
