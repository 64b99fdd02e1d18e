# `backtest` dropped repeats before it sorted

Found by a model that tested the clients at 00813cf4.

**How it showed.** A payment was logged again 19 s later with the same id. In an export that was newest first, the later copy was kept, and the sale was falsely `broken`. A second real payment with that id, ten minutes later, was dropped as a repeat.

**Cause.** Records went to the `Batcher` in the order of their lines. So the first line won, and an id lasted for `repeats_within` plus the file's disorder.

**Fix.** Records with ids wait in a `RecordSorter` until no file can hold an earlier one. They are then placed in the order of time, and stamped with their own.

**Test.** `TraceTest.repeatsAreFoundInTheOrderOfTimeAndNotOfLines`.

**Cost.** Each such record is encoded and decoded once more.
