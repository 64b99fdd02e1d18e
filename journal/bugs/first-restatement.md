# first-restatement: `backtest` forgot a restatement in a trace's first epoch

Found by a model that tested the fixes of W110, W113 and W116.

**How it showed.** A trace began with its restating record, 50 ms into an epoch. Sales 10 and 20 s later were `undecided`, which 0.2.0 had decided rightly.

**Cause.** Since the fix of W110, that epoch is a gap, and a gap makes states unknown. A batch cannot say that only the start of its epoch is missing.

**Fix.** The node's epoch is sealed if no rule can look for its events there, which `FirstEpochReaders` tells. Sealing it always would bring back W110's wrong verdicts, and restating again in the next epoch would make events up.

**Still open.** If a rule looks back for that node's events or aggregates them, or looks for them and may be triggered in that first epoch, the epoch stays a gap and the restatement is lost. A whole fix needs both cores to keep states through such a gap.

**Test.** `ExportedFilesTest.aTraceMayBeginWithItsRestatement` and `aRestatementProvesNoEventAbsentBeforeIt`. `aFirstRestatementCountsBesideARuleThatLooksBackAtItsNode` is marked as a known bug.

**Cost.** None seen.
