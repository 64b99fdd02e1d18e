# What added and retired nodes still lose

**Still open.** Models found both while they built these changes. Neither fix was tried again, and `NewNodesTest` has a test for each that is expected to fail.

**no-trigger.** A verdict shows no `trigger` if its event names a node that a later version added. Records, blocks and the clients' stream all code a node within the count of the verdict's version. A cure must change all three, and clients that are in use read the last.

**retired-closes.** A retired node closes after a long silence, and then refuses the events that open instances waited for. [The other options](../what-added-nodes-broke.md#a-retired-node-that-falls-silent) let a node that never returns fill every disk. To close only once a disk runs short would lose less, and is not built.
