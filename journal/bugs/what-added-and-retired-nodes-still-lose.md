# What added and retired nodes still lose

**Still open.** Models found both while they built these changes. Neither fix was tried again, and `NewNodesTest` has a test for each that is expected to fail.

**retired-closes.** A retired node closes after a long silence, and then refuses the events that open instances waited for. [The other options](../what-added-nodes-broke.md#a-retired-node-that-falls-silent) let a node that never returns fill every disk. To close only once a disk runs short would lose less, and is not built.
