# U9: obligations were charged too little, and three full nodes did not fit in one process

**How it showed.** Weighed in virtual time, a settler held a third more than it had charged, and a hub up to 2.8 times as much. An epoch that waited for an absent node took some 340 bytes that nobody counted.
The shares of three full nodes that cannot leave memory added up to more than a process could give them.

**Cause.** Obligations were charged a flat 200 bytes. That left out most of their tables, and those that a rendezvous keeps after their sessions have let go. Sessions and the checkpoints at the log were not charged,
and each monitor had the whole share for packets, and a third of the share of instances for subformulas.

**Fix.** `SettlerHoldings` charges 300 bytes. `RouterHoldings` counts obligations, copies and tables as they are, and has the rendezvous swept when the room is tight. Sessions come out of the share of open instances,
and checkpoints out of the common room for pending sets. The seats divide the shares for packets and subformulas. A node has only so much for states and obligations as fits beside those of its process's other seats,
and recent events give way once open instances can give no more. To drop obligations at a failover would not have helped, since their owners ask again at once.

**Tests.** `HeapEstimateTest` weighs object graphs, so the collector plays no part. It now allows a tenth over the charge where it allowed a quarter and 1 MiB, and has cases in which obligations or waiting epochs outweigh all else.
`HeapShareTest.threeNodesThatWereFullFitInTheSharesOfOneProcess` checks the arithmetic, and `PendingRoomTest` the checkpoints. No test runs three full nodes in one process, or checks the share for packets.

The higher charge at first had a settler of 3 GiB refuse 700,000 obligations, where it had taken a million. It now borrows up to half a share that open instances do not use, and they give that up:
`HeapShareTest.aSettlerBorrowsForAMillionObligationsFromOpenInstances`.

**Cost.** If open instances use their whole share, a settler is full at two thirds as many obligations, and sooner if it has replicas and its states take over 7% of the heap. Simulated at full size, Meridian's busiest settler is charged 73 MiB of the 276 that it has at 3 GiB.
With replicas, subformulas give way to atoms at a third as many.
A hub may borrow as much again from its open instances, which makes up for most of its higher charges unless its process has three partitions. Fewer epochs wait in memory for an absent node, and the rest wait in the journal.

**Still open.** The room for keys of states ignores obligations. If those fill first, three seats that one process leads may be allowed 104% of its heap; it was 90.5% before settlers could borrow.
`HeapShareTest.keysAndObligationsKeepToTheirPartIfTheObligationsComeFirst` shows the arithmetic, and is expected to fail. No fix has been tried.
