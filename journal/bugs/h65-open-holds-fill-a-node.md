# H65: open holds fill a node

**Gone with [the old core](../the-switch.md).** `DurablePathTest` guards against it. As it was last described: Under the default core, open instances that do not fit in memory take turns, so their verdicts can be minutes late. At several million for each GiB of heap the node refuses its ledger, and so all its rules stop until some are decided.
Use the new core, a larger heap, or more nodes. [The durable path](../the-durable-path.md) is the cure in the new core.

**How it showed.** A till opened 2,000 holds of a week in each epoch, with heaps of 1 GiB. After 368,000 its ledger got 429 for good, and so none of its rules got verdicts.

**Cause.** Every open instance with a deadline stayed in its node's heap, and its obligation in the settler's. Those with no deadline [took turns](u11-instances-with-no-deadline-held-up-other-rules.md), but only after 2 s with a full room, and their ledger was refused meanwhile.

**Half a fix.** `LastingGroups` has every group take turns whose open instances all look over 600 epochs ahead. That begins where the refusal did: when the owner's room is nearly used, or a peer says that its own is tight.

- Turns have half of the room that other groups leave. A turn frees its part as soon as its group is decided.
- The oldest keep an eighth, and the next in age takes the place of one that ends. That is for answers that come in order, which turns alone had [made late](p21-a-backlog-that-was-draining-took-turns.md), and for deadlines.
- The newest keep from an eighth to three eighths, so an answer that comes soon is on time.
- A `Census` of about 2,000 groups says whether lasting ones are a quarter of what is held, or asked of peers. If not, they stay, and the ledger is refused as before.
- A group is progressed once more as it leaves, so that its next turn asks only about what came since.
- A successor that has no room sends the rest of what it inherits to wait, without opening it.

These are single runs of `up`, with six processes on three cores. In each epoch one hold was captured after five epochs, and one at random.

| heaps | | refused after | a short rule: median, worst | a random hold: worst |
| --- | --- | --- | --- | --- |
| 1 GiB | before | 368,000 | stopped | 0.7 s |
| | now, at 0.8 million | | 0.2 s, 0.6 s | 19 s |
| | now, at 2 million | | 0.2 s, 0.8 s | 97 s |
| 256 MiB | before | 94,000 | stopped | 0.5 s |
| | now | 2,014,000 | 0.2 s, 0.7 s until then | over 158 s, when the run ended |

With 3 million and 1 GiB, the leaders of the till and the bank were killed in turn. The short rule kept up, and the oldest thousand were met within 5 s of their captures. That is because they are the oldest.

**Tests.** `BackpressureTest.instancesWithADeadlineOfADayDoNotStopTheirLedger` failed before this. `TurnsTest` adds restarts, deadlines and a lost journal, and has two cases that are expected to fail, for what is still open.

Some tests filled a node with long windows until it refused. `InstanceHeapTest`, `LargeTurnTest`, `ThreeFullNodesTest` and `ObligationRoomTest` now do that with a window of 600, and run their old windows too, without the refusal. `aLedgerThatNobodyWaitsForStaysRefused` asserted this very bug, and now has a window of 600. So has `keysAreNotRefusedForInstancesThatWaitForTheirNodesEpochs`, which needs a full node.
Two tests of abandoning send enough to be refused still. `aTurnEndsOnceItsSlicesHaveCaughtUp` begins with older instances, so that its own takes turns.

**Cost.** A node that is over its room has late verdicts where it had a refusal, even for instances that used to fit. At first that [included small rules](a-small-rule-took-turns-beside-a-large-one.md). Turns ask their obligations again and have settlers read their journals, for as long as they last.
Journals are kept from the oldest instance that waits. No format changed.

**Not built.** To be on time, a settler would have to watch for instances that their owner has no room for. To have no limit, the pending set would have to be on disk. The new core does both.
