# W204: ids expired while their epochs were open

**Found by** a model that tested sources at 2ac8620d. A writer that was away for 80 s sent its last post again, and all 20 payments were saved beside their originals.

**Cause.** Ids expired by the node's clock, while the node waited for the writer.

**Fix.** The journal keeps an entry while any of its epochs is open. If an old post falls into an epoch that has such an entry with expired ids, those are read back. A post that keeps coming renews its ids.

To stop ids from expiring while seals stand still would fill the heap with the other writers' ids. The node would then refuse the one writer that it waits for, as in H105.

**Cost.** A read of the journal for each post of a backlog that is older than `repeats_within`, if another writer has filled its epochs.

**Test.** `DoubtsTest.noIdOrKeyExpiresWhileItsEpochIsOpen` and `norWhileItsPostKeepsComing`. `LiveSourceTest.whileItRefusesItSealsNothingAndForgetsNoId` now probes with a record of the present time, which renews nothing.
