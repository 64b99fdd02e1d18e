# One large epoch stops its node

**Still open.** If one epoch opens so many instances with a distant deadline that 6 bytes for each fill a ninth of the heap, its node starts no others until some are decided. The default core stops a little sooner, but refuses such an epoch if it knows the rules. A way round: a larger heap.

[An owner's backlog in the new core](../an-owners-backlog.md#what-is-left) has the background.
