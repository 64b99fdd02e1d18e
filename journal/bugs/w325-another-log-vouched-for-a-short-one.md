# W325: `backtest` took the time outside a node's log for empty

Found by a model that tested `67d68aa7`.

**How it showed.** A bank's log began a minute after the till's, and 59 of 120 paid sales were `broken`. With `"any"` writers, the same happened after a log that ended early.

**Cause.** The fix for W110 went by each node's own files only at their end, and only for named writers. Otherwise all files together vouched for every node.

**Fix.** `CoveredEpochs` sees only one source's files. With files that are named after writers, it begins with the last to begin, as a cluster does for exact writers. A cluster of named writers counts history from the first, but a file that begins late has more likely been rotated. The summary says what is covered.

**Test.** `TraceTest.theTimeAfterAndBeforeANodesFilesIsUnknown` and `aNodeIsCoveredOnlyFromWhereItsLastWriterBegins`. The first replaces a test that demanded `broken` after the end of a file of `"any"`. Eight others had relied on another node's file, and their samples were given a first or last tick.

**Cost.** A quiet node needs a record at each end of the sample, or more verdicts are `undecided`.
