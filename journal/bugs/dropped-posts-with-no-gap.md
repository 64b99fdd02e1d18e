# dropped-posts-with-no-gap: a process had seen a sign of loss, and the source left no gap

**Fixed, but for two cases below.** Found by a model that did not write the sources, in [its attack](../attacking-the-writers.md). None of this concerned exact writers.

In each case a writer also lost a post for good, or was locked out. The source waited for `retry` and then sealed, so a paid sale could be `broken`. [Signs of loss](../signs-of-loss.md) has the options.

| case | cause | fix |
| --- | --- | --- |
| The leader changed while a steady writer was silent, or just before, and that writer dropped its backlog | Its `Rhythm` was only in memory, and any hold ended its run | The position has each writer's habit and the length of its silence. A hold ends no run |
| A post was dropped after a 429 or 503 from a process that did not lead its node, or after it was cut short or refused unread | The leader heard of the refusal at most, and not of the records | That process keeps the post's marks until a leader has saved them. The leader looks for them in its open epochs |
| A bad line was dropped, and another record had the very same time | A corrected line was known by its time | It is known by the place of the last good record after it. With none, it is a gap |
| By arrival, a token was revoked after a failover, before its writer had posted again | `TokenWatch` was only in memory | The position has a fingerprint of each writer's token |
| A record whose time could not be read was left out, and the others came again | Their return ended the whole doubt | It has a doubt of its own |
| A list on one line had a bad record, and was dropped | The rest of that line was skipped, and taken for nothing | It counts as unread |

**What is left** is covered by the [proofs](../writers-and-watermarks.md#what-no-design-can-know), since no process that can reach the leader has the sign: the refusing process dies first, or stays cut off for longer than `retry`.

**Still open.** The news of a refusal is dropped if the writer's token is revoked before a leader hears it. That was first counted among the proofs, since a stranger could have sent it. But the refusing process had checked the token, and could vouch for it with its own certificate. Found by reading, and no test shows it. To avoid it, revoke no token while a source has no leader.

**Also open.** A failover holds a source for `retry`, however short it was, and that time is taken off a hole. [On real processes](../attacking-late-matches-and-signs-of-loss.md), a named writer dropped 16 s of payments while its leader was killed, and all 830 of those sales were `broken`. With a hole of 34 s all were `undecided`. By `"any"` both were gaps. To count the whole hole would give a gap to each writer that stands still while it waits to send again, so that was not changed untested. Exact writers avoid it.

**Tests.** `DroppedPostsTest`, `RefusedPostsTest`, and `SourceSimulatorTest.aLossThatAProcessHasSeenIsNeverSealedOver`.
