# arrival-paused-relay: by arrival, a post that hung at a paused process gave a false `broken`

**Fixed for a replica that has just fallen silent, and otherwise open.** Found by a model that tested the sources' fixes at 23900b49.

**How it showed.** A payment was posted 2 s after its sale, at a paused process that did not lead. It hung for 4 s, and the leader sealed that time as empty.

**Cause.** `Outages` knew only the leader's own stalls.

**Fix.** The first `retry` of a replica's silence counts as a stall, once the leader has seen it for a second.

**Cost.** To stop or pause a follower leaves a gap of up to twice `retry` at a source by arrival.

**Test.** `CoverageTest.byArrivalAReplicaThatFallsSilentLeavesAGapThatEnds`.

## What is open

A post may hang at a process that has no replica of the node, or at a replica that has long been silent. Neither of these was built:

| way | why not |
| --- | --- |
| a gap for as long as a replica is silent | one dead machine would make every verdict of the node `undecided` until it was replaced |
| each leader watches every process | a process now hears only those with which it shares a group; and any dead machine would blind every source by arrival |

`CoverageTest.byArrivalNoTimeIsSealedWhileAPostMayHangElsewhere` is expected to fail.
