# W12: no verdicts while one ledger's clock was ahead

Found by the review of `79f4c43`.

**How it showed.** With one ledger steadily 100 epochs ahead, a rule that read 150,000 events of another gave no verdicts, though that one had sealed every epoch that they read.

**Cause.** A group of instances with over 100,000 matches was put aside until its lagging node no longer lagged. With a steady offset that is never. It counted even the lagging node's own matches, which waiting does not lessen.

**Fix.** Only the other nodes' matches count, of epochs that the slowest node lacks. A group that is put aside comes back as soon as that node has one more epoch for it, and then has 2 s to
ask again and use the answers. A lagging node is now asked to say when it reaches the very epoch that lets something resume, and not one half a `lag_epochs` later.

**Tests.** `ClockOffsetTest`. All three cases fail without the fix.

**Cost.** While an offset holds over 100,000 of a group's matches, the group asks for them again about every 2 s. A lagging node gets up to one more small request for each of its epochs.

**Since then.** Groups are no longer put aside for their matches: see [P26](p26-a-busy-instance-waited-for-an-absent-node.md).
