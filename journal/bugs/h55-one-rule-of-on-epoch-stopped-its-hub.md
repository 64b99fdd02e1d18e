# H55: one rule of `on epoch` stopped all the others of its hub

Found by a tester of the rules, on real processes.

**How it showed.** All nodes were healthy, and there were no events. `on epoch expect always not fraud at all` kept one instance open for each epoch. With heaps of 1,200 MiB its hub stopped before
epoch 800,000, which is 22 hours, and an alarm of that epoch was never reported by another rule of that hub. A rule that [H3](h3-a-long-window-of-on-epoch-killed-the-hub.md) leaves unjudged had the same end.

**Cause.** Each pending epoch took 200 bytes of the log's room, and a hub declares an epoch for all its rules or for none.

**Fix.** A hub's old epochs that have the same instances open are now [one run](../mechanisms/verdict-records.md#runs-of-a-hubs-epochs), at the hub, in the log and in snapshots. Records did not change.
To postpone such rules, as nodes do, was the other choice. That would not have helped with a distant deadline, and one rule that never ends would have held up all others with no deadline.

The log's room had also bounded three other things, and each now has a bound of its own.

- One event can decide a whole run. `OldVerdictWindow` lets only so many old epochs be decided as fit in the heap, until the log has them. At first it did not count their verdicts, which was [H57](h57-one-event-that-broke-many-rules-killed-the-log.md).
- Verdicts in the middle of a run split it. They wait while the log is full.
- A hub has a group for each rule and block of epochs, and those pile up while a ledger is silent. It declares no more epochs once they fill its share.

**Tests.** `EpochRunsTest.aRuleWithNoDeadlineDoesNotStopTheOthers` and `norDoesOneWithADistantDeadline` fail without the fix. The cases after them add failovers, a close, changes of rules and the three bounds.
`CompactedEpochTest` holds the two sides and their snapshots against each other. On real processes, a fraud in epoch 800,000 broke all 800,001 instances exactly once, within 24 s, though
all the log's processes were killed before it and again while the verdicts came.

**Cost.** The snapshot of a pending set changed, which is a change of `verdict-records`. A flood of verdicts for epochs that are over 128 old comes in parts, oldest first, so its last ones are later than five epochs.

**What is left.** Open instances that are scattered still fill the room in the end, which is [H56](h56-scattered-instances-fill-the-log.md).
