# arrival-paused-relay: by arrival, a post that hung or failed gave a false `broken`

**Fixed for a failover, and for a replica or a known relay that has just fallen silent.** Found by a model that tested the sources' fixes at 23900b49. A model that tested the clients found the two cases of a failover.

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

## What is open

A post may hang at a process that has passed none on to this leader, or at one that has long been silent. No design keeps both S13 and D7 there.

Take two runs in which such a process is paused, and a sale must be paid within 5 s. In one there is no payment. In the other it is posted in time at the paused process, and its writer waits for 8 s. Until then every running process has the same disk, clocks and messages in both. In the first, D7 and V8 demand `broken` on time, since no node is missing. So the second gets it too.

To leave a gap for as long as any process is silent would keep S13, but one dead machine would then make every such source's verdicts `undecided`. Records with times of their own do not have this fault.

A post with a revoked token leaves no gap, since a thief could send just the same. A gap at the revocation itself would keep A3, and was not built.

`CoverageTest.byArrivalNoTimeIsSealedWhileAPostMayHangElsewhere` and `ArrivalPathsTest.aSourceKnowsThatItsWriterHasLostItsToken` are expected to fail.
