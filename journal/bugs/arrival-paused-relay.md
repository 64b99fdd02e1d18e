# arrival-paused-relay: by arrival, a post that hung or failed gave a false `broken`

**Fixed for a failover, for any process that has just fallen silent, and for a token that is revoked while in use.** Found by a model that tested the sources' fixes at 23900b49. A model that tested the clients found the two cases of a failover.

**How it showed.** A payment was posted 2 s after its sale, at a paused follower. It hung for 4 s, and the leader sealed that time as empty. With the leader paused, 6 of 9 paid sales were `broken`. With the leader killed, a sale that was sent again after 8 s counted as prompt.

**Cause.** `Outages` knew only the leader's own stalls. After the first fix, a successor still ignored a replica that it had never heard. And a failover's gap was twice its length, which suits posts that hang, but not those that fail and wait.

**Fix.** The first `retry` of a replica's silence counts as a stall, also if it began under the last leader. A failover's gap lasts for at least `retry`.

**Cost.** At a source by arrival, each failover leaves a gap of over `retry`, and a replica that stops leaves one of up to twice `retry`.

**Test.** In `CoverageTest`: `byArrivalAReplicaThatFallsSilentLeavesAGapThatEnds`, `byArrivalPostsMayHangAtTheLastLeader` and `byArrivalEvenAShortFailoverGivesWritersTheirRetry`.

## Other processes

That left a process which has no replica of the node.

**Fix.** A process names itself in each post that it passes on. The leader's `RelayWatch` then calls it five times a second, and the first `retry` of a silence counts as a refusal. To call every process would make any restart a gap at every such source.

**Cost.** A relay that is silent for over a second leaves a gap of up to twice `retry`. That gap [can be needless](old-relay-blinds-states.md).

**Test.** `ArrivalPathsTest`, `RelayWatchTest`, and the fault check's chore `arrival`.

## Revoked tokens: a fix that was undone

[A writer whose token is revoked](arrival-with-writers-locked-out.md#a-revoked-token) gets status 401, and its time is sealed as empty. So a process was made to remember for ten minutes the tokens that left its file, and to count a post with one as a refusal.

That broke A3, by which a revoked token can do nothing. The cost was thought to be ten minutes of gaps, but a gap also makes every key of a state unknown. A model that tested the fix sent one empty post with a revoked token that no writer used, and 40 of 40 later verdicts on a state were `undecided`.

## Any process, a brief cut, and a gap at the revocation

A model that tested 2ac8620d found two more cases. W205: a post hung at a process that had passed none on, or at a follower while its named writer's ticks went on. W206: a follower's cut of 1.3 s left a gap of 4 s, and a post that had failed there came after 9 s.

**Fix.** The processes [watch each other in a ring](../writers-and-watermarks.md#doubts), and every source hears of a silence. Sources with times stay `retry` behind, named writers included. By arrival, each such gap lasts for at least `retry`.
We had held that no design could cover a process which has passed nothing on, since no node is missing then. But promise 4 lets a verdict be late or `undecided` under any fault, and a silent process is one.

With that, a paid sale was no longer `broken`, but its verdict took over a minute. The process had woken after 8 s and passed on the post that its writer had long given up, and a source of `"any"` waits for a newcomer that repeats a post. So a process now refuses the posts at hand after a pause of 2 s, where it was 10 s.

A source by arrival also remembers each writer's last token for a minute. If that is revoked, its time is a gap until the writer is back or is skipped. The operator's act makes the gap, and no use of the token does, so A3 holds.

**Cost.** By arrival, the restart of any process leaves a gap of twice `retry`.

**Test.** `ProcessWatchTest`, `TokenWatchTest`, `ArrivalPathsTest` and `DoubtsTest`.

## Why no design can do better

What is left is a stated [assumption](../../docs/promises.md#sources-and-kafka). A post may hang in the network, or at a process that has long been silent. Or its token may never have been in use.

Take two runs in which a process has been paused for an hour, and a sale must be paid within 5 s. In one there is no payment. In the other it is posted in time at the paused process, and its writer waits for 8 s. Until then every running process has the same disk, clocks and messages in both.
In the first, D7 and V8 demand `broken`, since no node is missing and one dead machine may not stop a source for good. So the second gets it too.

A post with an unknown token leaves no gap, since a stranger could send just the same.

`CoverageTest.byArrivalNoTimeIsSealedWhileAPostMayHangElsewhere` shows the first case, and is expected to fail.
