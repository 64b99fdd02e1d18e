# dropped-posts-with-no-gap: a process has seen a sign of loss, and the source leaves no gap

**Open.** Found by a model that did not write the sources, in [its attack](../attacking-the-writers.md). None of this concerns exact writers, which are the way round.

In each case a writer must also lose a post for good, or be locked out. The source waits for `retry` and then seals, so a paid sale can be `broken`. The [proofs](../writers-and-watermarks.md#what-no-design-can-know) do not cover these, since some process has seen what a legal run lacks.

| case | cause | what would mend it |
| --- | --- | --- |
| The leader changes while a steady writer is silent, and that writer has dropped its backlog | A writer's `Rhythm` is kept only in memory, so the successor does not know that it was steady | Saving it: see below |
| A post is dropped after a 429 or 503 from a process that does not lead its node, or after it was cut short or refused unread | The leader hears of the refusal but not of the records. It could not tell when they return, and a gap for every such refusal would break K1 | That process keeps the post's marks until a leader has them. The leader must then know whether they were saved meanwhile |
| A bad line is dropped, and another record has the very same time, as with whole seconds | A corrected line is known only by its time | Counting the records of that time |
| By arrival, a token is revoked after a failover, before its writer has posted again | `TokenWatch` is kept only in memory, at the process that led | Saving a digest of each writer's token |

**What was tried.** [A trial](dropped-posts-with-no-gap.patch), whose last revision was not fully tested, saved each steady writer's longest pause in the position, and one more entry once the writer had been silent for too long. A hole of 40 s was then a gap with a failover after 3 s of it, and after 35 s, for named writers and for `"any"`.
It changes a stored format, and came after this level's formats were fixed. It must also spare `CoverageTest.aLostWritersTimeIsWaitedForOrAGapUntilItIsBack`, whose hole is nearly all a gap already.

**Test.** `DoubtsTest.soIsOneDuringWhichTheLeaderChanged` shows the first case, and is expected to fail. The others come from reading the code, and no test shows them.
