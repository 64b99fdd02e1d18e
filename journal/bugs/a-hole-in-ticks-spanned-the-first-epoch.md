# A hole in ticks was sealed as empty if it spanned the first epoch

Found by a model that tested `c0e0b436`. **Open for a partition that has never been written.**

**How it showed.** With `"ticks": true`, a producer stopped just before its cluster began, and dropped its records for 30 s. 35 of 50 paid sales were `broken`. If it stopped just after the cluster began, they were `undecided`.

**Cause.** So that old history leaves no gap, `PartitionHoles` passed over a hole that began before the first epoch, and so also over its part after that.

**Fix.** That part counts, if the partition has any earlier message, read or not. The same run now has 35 `undecided`.

**Test.** `DroppedRecordsTest.aHoleInTicksThatBeganBeforeTheClusterCountsFromItsBeginning` and `evenIfTheLastTickIsTooOldToBeRead`.

**Cost.** If a topic has older messages, and its ticks begin over 3 s after its cluster, that time is a gap. `"states": "off"` then has no effect.

## Still open

The time before a partition's very first record is sealed as empty. `DroppedRecordsTest.orIfThereHasNeverBeenOne` shows it. No fix has been built. The same gap there would undo `"states": "off"` for everybody who starts a cluster and then its producers, as the manual's example does.

What is left to try is to treat the first record of the last partition as the first post of the last exact writer is treated. `FirstWatch` would then end the earlier epochs as gaps that keep states. It can only move its beginning back today, in memory and when it is read from the journal.
