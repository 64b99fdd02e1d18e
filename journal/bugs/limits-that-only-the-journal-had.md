# Limits that only the journal had admitted

**Still open.** A model that read the journal at e2d2d397 found these, and the README had none of them. Each rests on the entry that it links to. Unless a row says otherwise, nobody has tried to fix it, and no test shows it.

## The control log

Without a majority of the control log, all verdicts stop after 5 s, and no monitor can start. That breaks D7. `GrantTest.norWhileItIsAwayForForty` shows it, and is expected to fail.
A hub needs a grant for each epoch, and [longer grants were tried](u10-grants-that-hold-in-a-copy.md): taking them back gave wrong verdicts. Partitions could vouch for each other meanwhile, which was not built.

## Memory and work with no bound, on the new core

| what | entry |
| --- | --- |
| One member's matches for a batch at a hub, those that wait for an owner, and the questions of every version | [Keys and heaps](../mechanisms/new-core-keys-and-heaps.md) |
| An `on epoch` rule keeps every match of its window in its hub's heap. Beyond 4 MiB of checkpoint it holds back all journals | [Every rule durable](../every-rule-durable.md) |
| Each instance of a long count over a busy key reads all its matches | [The store on real processes](../the-state-store-on-real-processes.md) |
| The store is read on the monitor's thread, and was measured only from the page cache | [The durable path](../the-durable-path.md) |
| A switch of cores decodes all old instances at once. Some that were old at format level 3 never reach the store | [Taking over](../taking-over-a-cluster-of-the-old-core.md) |
| A rule that is costly at a hub is not named | [The layout](../new-core-layout.md) |
| With both keepers of a large group's share away, its stored instances wait | [The durable path](../mechanisms/durable-path.md) |

## Memory and waiting, on the default core

| what | entry |
| --- | --- |
| A successor can need three times its predecessor's heap, and then refuses its ledger | [H52](h52-a-successors-instances-did-not-share.md) |
| A hub does not count the verdicts of its last 128 epochs | [H57](h57-one-event-that-broke-many-rules-killed-the-log.md) |
| A triggered instance with nested windows of weeks keeps to no share of the heap | [Limits and the heap](../mechanisms/limits-and-heap.md) |
| A slow hub holds up every owner that has a message there | [Overload](../recovering-from-overload.md) |
| Sliced instances that do not need an absent node are 16 epochs late, and beside a member that flaps, 30 s | [P19](p19-sliced-instances-waited-for-an-absent-node.md) |

## Want of processor time, or of pacing

| what | entry |
| --- | --- |
| One evaluation cannot be interrupted, and deeply nested operators at a large group took 100 s | [The outside review](../outside-review.md) |
| Verdicts wait behind evidence with huge texts | [Taking over](../taking-over.md) |
| A reader's `find` takes a core at every node for up to 4 s | [Operations](../mechanisms/operations.md) |
| After a pause, one second has 2.3 times the usual bytes | [Bytes at full size](../bytes-at-full-size.md) |
