# default-2: an acknowledged post that was sent once was dropped as a repeat

**Found by.** A model that tested the fixes of the [unsafe defaults](../unsafe-defaults.md). No release had it.

**How it showed.** A source had no `id`, and times in whole seconds. Two workers of one host each charged order 7, and posted that line with the next second's tick. The second got status 200 and `"repeated":2`, so `count(charge) <= 1` was `met` for a double charge.

**Cause.** Since 99e5ba28, equal bytes from one sender were a repeat if they held several times. That holds for one sequential stream. But threads, workers and hosts behind a proxy share a name or an address, and equal lines are what a rule about duplicates looks for.

**Fix.** That implied key is gone. To lose an acknowledged event is worse than the bug that it mended.

**Test.** `EventPostsTest.withNoIdOrKeyTwinPostsAreBothSaved`, in place of the test that demanded the drop.

The same commit marks a post by arrival as a possible repeat in an outage, if it has no key. That part stays, but it had left two tests of `CoverageTest` failing, whose posts after a failover had no key. Those posts now have one, and the assertions are unchanged.

**Cost.** As in 0.3.0, a post with no `id` or key that is sent again [may be saved twice](../unsafe-defaults.md#posts-with-no-id).
