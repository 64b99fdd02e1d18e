# W317: `backtest` put the gap of a bad line in the wrong place

Found by a model that tested `67d68aa7`.

**How it showed.** In an export with its newest row first, a last row with no time left no gap where it belonged, and its sale was `broken`. A line that a rotation had cut made all later time a gap.

**Cause.** The gap began at the greatest time so far, and not at the neighbour's. Each file was looked at alone.

**Fix.** It begins at the earlier of the two neighbours. At a file's edge, the neighbour is in the same writer's previous or next file. If a file ends earlier than it begins, either edge may be either end of its time, so the gap covers both.

**Test.** `TraceTest.aBadLineAtTheEdgeOfARotatedFileLeavesAGapUpToTheNext` and `aBadLineOfAFileThatHasItsNewestFirstLeavesAGapWhereItMayBelong`.

**Cost.** In a file that is out of order, a gap may begin up to its disorder earlier.
