# One large epoch stopped its node

**Fixed.** A model found it in the simulator.

**How it showed.** If one epoch opened so many instances with a distant deadline that 6 bytes for each filled a ninth of the heap, its node started no others until some were decided.

**Cause.** Only a whole epoch could be stored, and its last slice waited for the room that only the store could make. [An owner's backlog in the new core](../an-owners-backlog.md#what-is-left) has the background.

**Fix.** [A part of an epoch can be stored](../storing-a-part-of-an-epoch.md). That changed two formats.

**Tests.** `SlicedEpochTest.oneWithTooManyDistantDeadlinesHoldsUpNoLaterEpoch` and `successorsGoOnFromThePartThatIsStored`, and `ShelvedEpochTest`.
