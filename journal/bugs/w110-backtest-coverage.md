# W110: `backtest` took time that its files do not cover as empty

Found by a model that tested the tools for authors at `e2d2d397`.

**How it showed.** A sale was `broken` although a writer's file was missing or ended before the deadline.

**Cause.** A node counted as complete up to the latest record of any writer.

**Fix.** Where files are named after the writers, the epochs after the slowest one's last are gaps. Still open: files that begin or end inside an epoch, and a node whose records end early in its group's file.

**Test.** `TraceTest.aNodeIsCompleteOnlyAsFarAsItsSlowestWriter`.

**Cost.** More verdicts are `undecided`.
