# H89: one instance's matches have no bound

**Still open.** Under the new core, nothing bounds the matches of a single instance that has several steps or an aggregate, or that waits for a silent node, as in a long look-back at a busy key of a group. A way round: a larger heap, or a shorter window.

[An owner's backlog in the new core](../an-owners-backlog.md#what-is-left) has the background.

Three tests are expected to fail, with heaps of 1 MiB: `SlicedInstancesTest.norDoesItIfTheyAreSummed` and `.norWhileANodeIsSilent`, and `OwnerLimitsTest.anInstanceWithManyStepsKeepsToItsHeap`.
