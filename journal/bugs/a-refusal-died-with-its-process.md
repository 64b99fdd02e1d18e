# A refusal died with its process

Found by a model that checked the [unsafe defaults](../unsafe-defaults.md#the-independent-check), as row 2.

**How it showed.** Only in the tests below. A process answered a post with status 400 or 413, after which a shipper drops it. Had that process died before a leader had saved the doubt, the post's time would have been sealed as empty.

**Cause.** The leader answered while its entry was on the way. A process that passes posts on tried once to tell the leader, and answered whether or not that had worked.

**Fix.** At a source that guesses by times, both statuses are given only once the doubt is saved. Until then the answer is 503, with the same reason in it. Exact writers and sources by arrival need no such doubt: the first are waited for, and the second have a gap at every failover.

**Tests.** `RefusedPostsTest.noneIsRefusedForGoodWhileTheDoubtCouldDieWithOneProcess`, and `SourceTermTest.aPostIsRefusedForGoodOnlyOnceItsDoubtWouldOutlastTheLeader`.

**Cost.** Such an answer waits for one commit. A post that is too large can get 503 once more if its process is just telling the leader of another.

**What is left.** A writer that drops a post after status 429 or 503, though it is told to send it again. If the process dies too, that equals a post that never came, and only the writer's [rhythm](k2-a-short-hole-was-sealed-as-empty.md) shows it.
