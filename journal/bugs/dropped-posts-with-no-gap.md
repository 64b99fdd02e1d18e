# dropped-posts-with-no-gap: a process had seen a sign of loss, and the source left no gap

**Fixed.** Found by a model that did not write the sources, in [its attack](../attacking-the-writers.md). None of this concerned exact writers.

In each case a writer also lost a post for good, or was locked out. The source waited for `retry` and then sealed, so a paid sale could be `broken`. [Signs of loss](../signs-of-loss.md) has the options.

| case | cause | fix |
| --- | --- | --- |
| The leader changed while a steady writer was silent, or just before, and that writer dropped its backlog | Its `Rhythm` was only in memory, and any hold ended its run | The position has each writer's habit and the length of its silence. A hold ends no run |
| A post was dropped after a 429 or 503 from a process that did not lead its node, or after it was cut short or refused unread | The leader heard of the refusal at most, and not of the records | That process keeps the post's marks until a leader has saved them. The leader looks for them in its open epochs |
| A bad line was dropped, and another record had the very same time | A corrected line was known by its time | It is known by the place of the last good record after it. With none, it is a gap |
| By arrival, a token was revoked after a failover, before its writer had posted again | `TokenWatch` was only in memory | The position has a fingerprint of each writer's token |
| A record whose time could not be read was left out, and the others came again | Their return ended the whole doubt | It has a doubt of its own |
| A list on one line had a bad record, and was dropped | The rest of that line was skipped, and taken for nothing | It counts as unread |
| A named writer dropped 16 s of payments while its leader was killed, and [all 830 of those sales were `broken`](../attacking-late-matches-and-signs-of-loss.md) | The outage and the hold after it were taken off the hole | A wait is taken off only if [the writer has shown it](../a-hole-across-a-hold.md) |
| A writer sent the start of its backlog, and had dropped the rest | An old post was taken for history, and ended its run | It ends no run that is steady |
| The writer's token was revoked before a leader had heard of a refusal | The news carried only that token | The refusing process vouches for it on the copy port, with its own certificate |

**What is left** is covered by the [proofs](../writers-and-watermarks.md#what-no-design-can-know), since no process that can reach the leader has the sign: the refusing process dies first, or stays cut off for longer than `retry`. So is a hole of up to 10 s. A writer that keeps only the post that failed [looks like one that stood still](../a-hole-across-a-hold.md#what-no-design-can-know).

**Tests.** `DroppedPostsTest`, `RefusedPostsTest`, and `SourceSimulatorTest.aLossThatAProcessHasSeenIsNeverSealedOver`.
