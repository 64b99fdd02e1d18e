# H31: two histories with the same newest number waited for each other in silence

Found in a review of the fix for U10.

**How it showed.** A partition was put back with its memory from a copy that had another version 2 of the rules than the other partition. No owner was ahead of the log. Verdicts stopped, and nothing said why.

**Cause.** A promise for [the horizon](u10-a-restored-partition-judged-by-old-rules.md) counts only if it is for the same version, so neither horizon moved. But a promise led to a comparison only if its version had a higher number.

**Fix.** A hub also compares when it is shown another version under the number of its newest. Partition 0 then stops, and says that the histories differ.

**Test.** `HorizonTest.partitionsThatDifferInTheirNewestVersionSaySoAndDoNotJustWait`.

**Cost.** A stray promise from an undone history costs a comparison.
