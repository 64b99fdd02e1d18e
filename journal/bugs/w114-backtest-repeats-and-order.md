# W114: `backtest` differed from a cluster in repeats and in order

Found by a model that tested the tools for authors at `e2d2d397`.

**How it showed.** A repeat after two quiet minutes counted twice. Records of one time came in the order of their files' names.

**Cause.** The record after a lull was stamped with the time before the lull, so its id expired at once. Writers were numbered by file.

**Fix.** That record waits for its file's next reading. A later stamp alone would have expired the ids of slower files. A file that is named after a writer has that writer's number.

**Test.** `TraceTest.aRepeatAfterALullIsDropped` and `theListOfWritersOrdersRecordsOfOneTime`.

**Cost.** None known.
