# W110: `backtest` took time that its files do not cover as empty

Found by a model that tested the tools for authors at `e2d2d397`.

**How it showed.** A sale was `broken` although the files began or ended inside its window's outermost epoch, a writer's file was missing or ended early, or the node's records ended early in its group's file.

**Cause.** Both ends were rounded outwards, and a node counted as complete up to the latest record of any of its source's writers and nodes.

**Fix.** `CoveredEpochs` rounds inwards, and goes by each node's slowest writer. Other epochs are gaps that keep their events. The start follows a cluster's rule, so with `"states": "off"` a first epoch in which a state changes still counts as whole.

**Test.** `TraceTest.anEpochInWhichTheFilesEndIsAGap`, `anEpochInWhichTheFilesBeginIsAGap`, `aNodeIsCompleteOnlyAsFarAsItsSlowestWriter` and `aGroupsFileCoversEachNodeUpToItsOwnLatestRecord`.

**Cost.** More verdicts at a sample's edges are `undecided`.
