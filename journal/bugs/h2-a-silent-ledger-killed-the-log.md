# H2 and U3: pending sets outgrew the heap of the log

Found by the review of `79f4c43`.

**How it showed.** While one ledger was silent, all three replicas of the log died of a full heap at the same snapshot, and again after a restart (H2).
Fifty nodes with ordinary open instances could do the same with no fault (U3).

**Cause.** Nothing at the log bounded its pending sets. Each owner allowed itself a part of 34% of its *own* heap, for the instances that had left
its memory only, as if its partition had 32 nodes at most and the log's process held no other. A snapshot then copied the whole state five times.

**Fix.**

- A pending set weighs itself as its epochs are compacted and expanded, with two copies for a grant or a load (`PendingWeight`).
- Each replica has an equal part of its process's share. Every acknowledgement tells the owner how much more it may declare (`PendingRoom`,
  `PendingWindow`), and further epochs wait in its journal. Hubs are held to this too, in place of their fixed limits. Settlers go on meanwhile, so the
  late ledger's epochs still end what waits.
- An owner that the log has no room for shows in `status`, with the ways out. At first it stopped without a word, since no ledger is refused for it.
- A snapshot refers to the compacted epochs and is streamed to its file (`ByteRope`). One that is fetched goes to the disk first.

**Tests.** `LogHeapTest` weighs the state machine under a silent ledger and under fifty nodes, and then wants every verdict. `SnapshotTest` counts the
bytes that saving and loading allocate. On real processes with 3 GiB each, two ledgers sent 480 million instances while a third was silent: both partitions filled their room, with snapshots of under 100 MiB, and no process died.

**Cost.** An acknowledgement has up to four more bytes, so `verdict-records` and `monitor-packets` have new versions. While a ledger is silent, an owner stops
sooner: with 3 GiB and two partitions in a process, a partition has room for about 100 million instances of one trigger's many rules, or 25 million triggers of one rule each.
An owner that has stopped writes two empty records a second.

**With heaps of 3 GiB,** checked from outside at `5383b3e`. Two ledgers sent 5.8 million events that start 1,440 million instances, while the third was silent. The log's room filled, every batch was still acknowledged, and no process died,
then or in 30 s after a kill of everything. The log's live heaps were about 300 MiB, and the nodes' up to 620. The silent ledger never came back, so no verdict was checked.
While the log was full, `status` said so, but gave no position for the two owners, and said that nothing waited on the silent node.
