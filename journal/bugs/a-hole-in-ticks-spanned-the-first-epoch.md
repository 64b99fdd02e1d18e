# A hole in ticks was sealed as empty if it spanned the first epoch

Found by a model that tested `c0e0b436`.

**How it showed.** With `"ticks": true`, a producer stopped just before its cluster began, and dropped its records for 30 s. 35 of 50 paid sales were `broken`. If it stopped just after the cluster began, they were `undecided`.

**Cause.** So that old history leaves no gap, `PartitionHoles` passed over a hole that began before the first epoch, and so also over its part after that.

**Fix.** That part counts, if the partition has any earlier message, read or not. The same run now has 35 `undecided`.

**Test.** `DroppedRecordsTest.aHoleInTicksThatBeganBeforeTheClusterCountsFromItsBeginning` and `evenIfTheLastTickIsTooOldToBeRead`.

**Cost.** If a topic has older messages, and its ticks begin over 3 s after its cluster, that time is a gap. `"states": "off"` then has no effect.

## A partition that has never been written (first-tick)

**How it showed.** The time before a partition's very first record was still sealed as empty. A producer dropped its first 8 s, and 40 paid sales were `broken`. The same gap there would have undone `"states": "off"` for everybody who starts a cluster and then its producers.

**Fix.** The first record of the last partition counts as the first post of the last exact writer does. `FirstWatch` ends the epochs until then, and for the lateness, as gaps. States begin off after those, or at their first change, and the gaps from there keep them. That time can only grow, while the beginning of other sources can only shrink, so it is saved apart, in version 15 of the journal.

A partition that is added after an epoch has ended is left out, since producers find it only after minutes and write to the others meanwhile. So is a cluster with `--no-past`, as it is for exact writers.

**Tests.** `DroppedRecordsTest.orIfThereHasNeverBeenOne` and `theLastPartitionsFirstTickCountsAfterAFailoverAndStatesStillBeginOff`.

**Cost.** Ticks that begin over 3 s after the first epoch leave a gap, though the service may not have run. So does a partition that was added since a first epoch in the past. Each entry then has about 9 bytes more, and 8 more with `"states": "off"`.
