# W3: an instance about a group slept through its last watermark

Found by the review of `79f4c43`.

**How it showed.** An instance got no verdict, even after every node had closed. If epochs went on, a checkpoint woke it 30 to 60 s later.

**Cause.** An instance that reads a group node by node was woken when a sum of watermarks changed. A node's first gap or close changed which
watermarks were summed, and the new sum could equal the old. Matches that name no node were also charged to node 0, whose watermark could fall by
as much as another rose.

**Fix.** There is no sum. A dependency wakes in any case when its slowest node reaches the awaited epoch. Besides, it keeps the watermarks that it
last saw, and wakes if any that matters differs from the present one. Both sides are worked out for the same nodes.

**Test.** `WakingTest` has the three cases. Without the fix, seeds 2002, 3436 and 3778 of the first 4,000 of the simulator's mode `groups` failed.
The simulator's audit of sleepers leaves out the rules of `on epoch` and `on start`. A trial woke those again and again in 500 runs of `skewed`, and that brought out no `met` or `broken`.

**Cost.** While some node of the group is behind, each watermark lists the slowest nodes twice and not once. No format changed.
