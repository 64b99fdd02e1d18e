# Local journals are kept for open instances

**Still open.** With `--journal local`, every journal keeps all epochs since the oldest open instance. One with no deadline stops the trimming until it is decided or abandoned. Nothing is lost, and `status` names the cause. A way round: use replicated journals, or abandon the rule.

It is a regression of [the switch](../the-switch.md), found by a model that ported the old core's tests. No test is marked for it.

**Cause.** A local journal's state store has one copy, and can be lost with it. Its rows are then made again from the journals, so those keep every epoch that an open instance reads. The old core trimmed them, and gave such instances up as `undecided` if the disk was lost.

**What could be built.** The store of a local journal could have copies elsewhere, or an operator could choose the old core's trade. Neither was tried.
