# Local journals are kept for open instances

**Still open.** With `--journal local`, a node's journal, and those that its rules can read, keep all epochs since its oldest open instance. [Other journals are trimmed](../trimming-each-journal.md). An instance with no deadline stops the trimming of those until it is decided or abandoned. Nothing is lost, and `status` names the cause. A way round: use replicated journals, or abandon the rule.

It is a regression of [the switch](../the-switch.md), found by a model that ported the old core's tests. `DurablePathTest.anOpenInstanceHoldsBackOnlyTheLocalJournalsThatItReads` shows the part that is fixed. `norTheLocalJournalsThatItHasRead` shows the rest, as **K95**.

**Cause.** A local journal's state store has one copy, and can be lost with it. Its rows are then made again from the journals, so those keep every epoch that an open instance reads. The old core trimmed them, and gave such instances up as `undecided` if the disk was lost.

**What could be built.** The store of a local journal could have copies elsewhere, or an operator could choose the old core's trade. Neither was tried.
