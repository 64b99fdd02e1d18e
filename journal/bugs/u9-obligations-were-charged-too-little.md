# U9: obligations were charged too little, and three full nodes did not fit in one process

Found in the simulator.

**How it showed.** Weighed in virtual time, a settler held a third more than it had charged, and a hub up to 2.8 times as much. An epoch that waited for an absent node took some 340 bytes that nobody counted.
The shares of three full nodes that cannot leave memory added up to more than a process could give them.

**Cause.** Obligations were charged a flat 200 bytes. That left out most of their tables, and those that a rendezvous keeps after their sessions have let go. Sessions and the checkpoints at the log were not charged,
and each monitor had the whole share for packets, and a third of the share of instances for subformulas.

**Fix.** `SettlerHoldings` charges 300 bytes. `RouterHoldings` counts obligations, copies and tables as they are, and has the rendezvous swept when the room is tight. Sessions come out of the share of open instances,
and checkpoints out of the common room for pending sets. The seats divide the shares for packets and subformulas. A node has only so much for states and obligations as fits beside those of its process's other seats,
and recent events give way once open instances can give no more. To drop obligations at a failover would not have helped, since their owners ask again at once.

**Tests.** `HeapEstimateTest` weighs object graphs, so the collector plays no part. It now allows a tenth over the charge where it allowed a quarter and 1 MiB, and has cases in which obligations or waiting epochs outweigh all else.
`HeapShareTest.threeNodesThatWereFullFitInTheSharesOfOneProcess` checks the arithmetic, and `PendingRoomTest` the checkpoints. `MonitorThreadTest.eachOfThreeSeatsKeepsAThirdOfTheShareForPackets` checks the share for packets.

The higher charge at first had a settler of 3 GiB refuse 700,000 obligations, where it had taken a million. It now borrows up to half a share that open instances do not use, and they give that up:
`HeapShareTest.aSettlerBorrowsForAMillionObligationsFromOpenInstances`.

**Cost.** If open instances use their whole share, a settler is full at two thirds as many obligations, and sooner if it has replicas and its states take over 7% of the heap. Simulated at full size, Meridian's busiest settler is charged 73 MiB of the 276 that it has at 3 GiB.
With replicas, subformulas give way to atoms at a third as many.
A hub may borrow as much again from its open instances, which makes up for most of its higher charges unless its process has three partitions. Fewer epochs wait in memory for an absent node, and the rest wait in the journal.

**Keys that came after obligations.** The room for keys ignored obligations. If those filled first, three seats that one process leads could be allowed 104% of its heap. To refuse the keys would have made a circle,
since the obligations may wait for the epochs that bring them, and a settler cannot give obligations back. So if the rules declare a state, obligations keep out of all the room for keys.
The past of states and obligations also no longer borrow the same unused room of open instances.

`HeapShareTest.keysAndObligationsKeepToTheirPartIfTheObligationsComeFirst` and `statesAndObligationsDoNotBorrowTheSameUnusedRoom` failed before that. So did `ThreeFullNodesTest`, which fills three nodes and
moves them to one process: their monitors weighed 64% of its heap, where their shares are 61%, and now weigh 54%.
That was before askers withheld what a peer has no credit for, which alone now keeps this case within the shares too.

That costs room. With three seats and a declared state, however few its keys, a settler has 6% of the heap for obligations, where it had up to 13.5%. At 3 GiB that is 184 MiB, and owners are told to stop
at 480,000 obligations and not at 1.09 million. Rules with no state, and journals with no replicas, lose nothing.
