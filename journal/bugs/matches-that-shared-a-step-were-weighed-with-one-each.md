# Matches that shared a step were weighed with one each

**Found by** a model, by reading [the wait of an instance that outgrows the heap](../an-instance-that-outgrows-the-heap.md), and shown on real processes. No release had it.

**How it showed.** One epoch had 25,000 payments of one shop. A stored instance read each with eight steps, all by the shop, and compared its amount. With heaps of 256 MiB it got no verdict, and `status` named its rule. The build from before the wait gave `met`.

**Cause.** One node's matches of one epoch are given to their instance all at once, if they fit. `JudgementRoom` allowed 900 bytes for each step of each different report, so the amounts made 200,000 steps out of eight, and those never fitted.

**Fix.** For each step it counts the different values of only those fields that give its key or place.

**What is left.** A key that is computed from fields may have fewer values than those do.

**Test.** `OutgrownInstancesTest.matchesThatShareAStepNeedRoomForOnlyThat`, which failed before.

**Cost.** Matches that have waited are read once for each step of their rule. That is not measured. No format has changed.
