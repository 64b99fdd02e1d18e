# H37: a sliced block of `on epoch` waited for an absent node

Found by a review of the fix of [P19](p19-sliced-instances-waited-for-an-absent-node.md), in virtual time. It was listed under H3.

**How it showed.** Under `always[0,3000] nodes(ack at others) >= 20`, with a small heap at the hub, one ledger went silent and the others had no ack. That breaks the rule, but no verdict came until the ledger was back.

**Cause.** A sliced group reads an epoch only once all its nodes have answered. A scout could decide only single instances, so a block got none.

**Fix.** A block gets a scout too. It decides the block's instances that are met or broken whatever the absent nodes say, and leaves the others open. It ends once the block can get no more instances and all the open ones are settled without those nodes.
`HeavyGroups` counts a scout's matches and history as its block's. A block holds the low watermark at its own slice, since a scout may have decided every instance that reads so far back.

**Tests.** `HeavyGroupsTest.aSlicedRuleDoesNotWaitForAnAbsentNodeWhereTheOthersProveAVerdict` failed before. So did `SlicedWindowTest.whileNodesAreAbsentAndOnceTheyAreBack`,
which holds each epoch's verdict to that of a large heap, while two nodes are away and after their return.

**Checked again,** together with [P23](p23-a-slow-node-set-the-pace-of-sliced-rules.md). With all blocks and many other groups made to read in slices of 5 to 40 epochs, 530 seeds of seven of the simulator's modes found no verdict wrong, missing or doubled.
Ten runs of 7,000 epochs, with silent, dead and slow nodes and restarts of the hub, gave the same verdicts with 8 MiB as with 3 GiB, both before the nodes' return and after it.

**Cost.** Such a verdict is some 16 epochs late for each place at which nodes have stopped. Each scout takes one more slice of the hub's room, so heavy rules may take turns sooner while a node is away. No format changed.
