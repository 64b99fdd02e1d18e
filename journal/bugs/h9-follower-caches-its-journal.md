# H9: a restarted follower loaded its whole journal into the heap

Found by the review of `79f4c43`.

**How it showed.** A follower with a quiet journal of 480 MB and a heap of 384 MiB died at every restart.

**Cause.** Ratis evicts cached log files only up to an index that starts at the snapshot, and moves when a file is closed. A follower that replays a quiet journal closes none.

**Fix.** After a start, `RatisCache.allowEviction` moves that index to just before the last flushed entry. No public call does so, and it uses reflection, beside the one that was there already. If Ratis renames the fields, every storage test fails.

**Test.** `JournalHeapTest.aRestartedFollowerDoesNotKeepItsJournalInMemory`.

**Cost.** None.
