# H53: a small hub died of the counts that larger nodes sent it

**Gone with [the old core](../the-switch.md).** `HotKeyAtAHubTest.theCountsOfNodesWithLargerHeapsDoNotFillTheHubs` guards against it. As it was last described: A hub has no share for the encoded messages of its nodes, which only their heaps bound. One whose heap is much smaller than theirs may run out of it when many send the counts of many open instances at once. No crash has been seen since it gives back the decoded counts. A way round: give the log a heap like the nodes'.

Found by a tester of the fix for [H51](h51-counts-waited-for-their-round.md), on real processes.

**How it showed.** Nodes had 1,200 MiB, and 30,000 instances of a long `count` were open. Three members sent 400 epochs in 2 s. With no fault, hubs of 96 MiB ran out of heap in 2 runs of 2, and hubs of 112 MiB in 2 of 5.
One whose share was 1.1 MiB held 43 MB of unsent counts, and 23 MB of a message that it had decoded.

**Cause.** A message is bounded by its sender's heap, and the hub decoded all of it before it acted on any. It dropped no counts until their owner had not read for 0.6 s, and meanwhile read another message in each step.

**Fix.** Once a message has brought eight times the room, the hub drops the further matches of obligations that have many as it decodes them, and gives those obligations back. It does the same with one that gets more while the unsent counts of others are that large.
The first answers of a message are kept, and an obligation's own counts are not held against it, so that some get through each time. No encoding changed.

**Test.** `HotKeyAtAHubTest.countsThatOverflowTheirRoomAreGivenBack`. Its hub of 64 MiB held 19 MB of counts, and now holds 5.4. In the tester's case, hubs of 96 MiB now live, and all 30,000 verdicts come.

**Cost.** What is given back is asked and sent again, perhaps several times, so those verdicts are later and take more traffic. The tester's came within 80 s of the burst. While an overload lasts, some may not get through at all ([P48](p48-what-a-hub-gives-back-loses-its-place.md)).

**Gone with [the old core](../the-switch.md).** `HotKeyAtAHubTest.theCountsOfNodesWithLargerHeapsDoNotFillTheHubs` guards against it. As it was last described: The encoded messages have no share, and a stream keeps the buffer in which it joined its longest. `HotKeyAtAHubTest.theCountsOfNodesWithLargerHeapsDoNotFillTheHubs` weighs the whole hub, which grew by 37 MB and now grows by 20.
About half of that is encoded messages, and a quarter is the tables of its rendezvous. A bound needs the sender to know how long a message its hub can take, which is a change of the protocol.
