# `backtest` put a writer's newer file before its older one

Found by a model that tested the fix for rotated files, which had caused it.

**How it showed.** A log with times in whole seconds was rotated between a `freeze` and a `thaw`. A later payout was falsely `broken`.

**Cause.** All of a writer's files had one rank, so records of equal times went by which file happened to be read first.

**Fix.** A writer's files are ranked by their earliest and latest times.

**Tests.** `TraceTest.aWritersOlderFileComesFirstAmongEqualTimes`.

A model that tested this found the same with `"writers": "any"`, as in 0.2.0. Files whose names differ only in a number or a date are now ranked by their times too.
