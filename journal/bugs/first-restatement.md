# first-restatement: a restatement in a first epoch was forgotten

Found by a model that tested the fixes of W110, W113 and W116.

**How it showed.** A trace began with its restating record, 50 ms into an epoch. Sales 10 and 20 s later were `undecided`, which 0.2.0 had decided rightly.

**Cause.** Since the fix of W110, that epoch is a gap, and a gap made states unknown. For the same reason, a first epoch that changed a state which begins off was sealed, though it was watched only in part.

**Fix.** A source's batch can say that it lacks no change of a state, though it is a gap. Both cores follow states through such an epoch. A first fix sealed the epoch if no rule could look for its events, which left all other cases, and is deleted.

**Cost.** Version 7 of the journal. It caused [a regression](first-epoch-off-keys.md).

**Test.** `RestatementsTest`, `CoverageTest.historyCountsFromItsFirstRecord`, and the three tests of restatements in `ExportedFilesTest`.
