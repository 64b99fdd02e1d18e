# In `backtest`, a rotated file covered every writer

A model that tested the clients gave it as a lead. A unit test showed it.

**How it showed.** The file of the writer `b` ended before a deadline, so the verdict was `undecided`. With `a.1.jsonl` beside `a.jsonl`, it was falsely `broken`.

**Cause.** One file that had no writer's exact name made all files count for all writers.

**Fix.** Each file counts for the writer that it is named after, with or without a number or a date. Only one that is named after none counts for all. It costs nothing.

**Test.** `TraceTest.aRotatedFileCoversOnlyItsOwnWriter`.
