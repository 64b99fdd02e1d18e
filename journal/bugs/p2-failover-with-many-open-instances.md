# P2: a failover with many open instances stalls other rules

**Gone with [the old core](../the-switch.md).** `FailoverTest.norDoesAnOwnersWhoseSuccessorHasNoRoomForTheOldInstances` guards against it. As it was last described: If a node's open instances do not fit in the process that takes over from its leader, they take turns in it, so their own verdicts can be minutes late. Those with windows of up to 600 epochs hold up its other rules until they end. A way round: bring the first process back, or give the others a larger heap.

Found by the review of `79f4c43`.

**How it showed.** Node `a` had a million open holds at node `s`. When either's process was killed, a quick rule between the same two got no verdicts for 6 to 15 s or more.

**Causes.** There were three.

1. An owner asked all that a restarted peer had forgotten in one step, and the answers for new epochs waited behind it.
2. Old obligations were sent as fast as the transport allows, so a settler that was slower than the owner had a whole window of them ahead of each new one.
3. A successor that had had no watermark from `s` within a few epochs took it for far behind. It then spilled all that it opened, new instances too, and looked at `s` again only when the million were done. They came back oldest first.

**Fix.** Old obligations are [asked again](../mechanisms/default-core.md#restarts-and-absences) in slices, behind new epochs, and each round of slices waits for the peers' receipts. A successor waits up to 2 s for a first watermark before it opens more
old instances, and resumes what is spilled while it opens the rest. With the million on real processes, the quick rule was then under 2 s late after either kill, election included.

At first a third node that was gone for good made every round wait its full 2 s, so what waited for a live node took 217 s to recover where it had taken 35. A peer that has ignored its probes for 2 s is now left out, and it takes 38.

**Tests.** `FailoverTest`. Its worst delays went from about 12, 12 and 9 s to under 1 s. `aNodeThatIsGoneDoesNotSlowTheRecoveryOfWhatWaitsForAnother` shows the third node.

**Cost.** Old instances are asked about at no more than some 80,000 for each round trip, or for 150 ms, so their own verdicts can come later: the million took 5 s after a settler's failover. A settler may read its journal more than once for them.
If a node really is away, a successor's recovery pauses for 2 s.

**A successor with too little room.** If the old instances did not fit in its process, they took all its room, and its new epochs waited in the journal, whatever their rules, until old instances ended.
Now, once its own room has been full for 2 s with inherited or evicted instances still unopened and [few instances ending](p21-a-backlog-that-was-draining-took-turns.md), instances whose deadlines are over 600 epochs away [take turns](u11-instances-with-no-deadline-held-up-other-rules.md), as those with none do.
The quick rule is then at most 22 epochs behind: `FailoverTest.aSuccessorWithNoRoomKeepsUpWithNewEpochsAndJudgesTheOldInstancesInTurns` fails without this.

**Gone with [the old core](../the-switch.md).** `FailoverTest.norDoesAnOwnersWhoseSuccessorHasNoRoomForTheOldInstances` guards against it. As it was last described: That is half a fix. `norDoesAnOwnersWhoseSuccessorHasNoRoomForTheOldInstances` also wants the holds judged 3 s after their captures, and is expected to fail.

- An old instance is judged in its next turn, which in that test took up to 100 s. Before, those in memory were on time and the others had to wait for a deadline. To be on time, a settler would have to watch for instances that their owner has no room for.
- Instances with windows of up to 600 epochs take no turns, and hold up new epochs until they end.
- Turns go on until all the instances fit, and meanwhile journals are not trimmed. Since [H65](h65-open-holds-fill-a-node.md) they begin at once, and ingest goes on.
