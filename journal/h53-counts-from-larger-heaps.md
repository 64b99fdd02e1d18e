# H53: a small hub died of the counts that larger nodes sent it

Found by a tester of the fix for [H51](h51-counts-waited-for-their-round.md), on real processes.

**How it showed.** Nodes had 1,200 MiB, and 30,000 instances of a long `count` were open. Three members sent 400 epochs in 2 s. With no fault, hubs of 96 MiB ran out of heap in 2 runs of 2, and hubs of 112 MiB in 2 of 5.
One whose share was 1.1 MiB held 43 MB of unsent counts, and 23 MB of a message that it had decoded.

**Cause.** A message is bounded by its sender's heap, and the hub decoded all of it before it acted on any. It dropped no counts until their owner had not read for 0.6 s, and meanwhile read another message in each step.

**Test.** `HotKeyAtAHubTest.theCountsOfNodesWithLargerHeapsDoNotFillTheHubs`. Its hub of 64 MiB grows by 37 MB.
