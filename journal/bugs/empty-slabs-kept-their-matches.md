# Empty slabs kept their matches

**Found by** a model, which ran `SettlerHeapTest` after full packets had begun to leave at once.

**How it showed.** An owner with a heap of 12 MiB held 8.0 MB while 400 counts of a long past were answered. It had held 2.6 MB at most.

**Cause.** A slab with no open instance stays in the live path until all older ones are empty, or until the next review. It kept the matches that its instances had read, and the room counts only slabs with open instances. The flaw was old. But now 284 of the 400 slabs were answered before the oldest.

**Fix.** A slab drops its matches with its last instance. The owner holds 1.5 MB at most.

**Tests.** `SettlerHeapTest.manyCountsOfOneKeysLongPastShareOneRoom` and `aHubDoesNotPileUpCountsForAnOwnerThatHasPaused`.
