# W10: a restored partition never got later versions of the rules back

Found by the review of `79f4c43`.

**How it showed.** Partition 1 was put back to before a rule was added. Its node went on under version 1, the added rule got no verdicts there,
`status` showed nothing, and every later `apply` failed.

**Cause.** Partition 0 sent a version only to a partition that was in the attempt that made it. Sending it later would not do: by then
the restored partition has logged verdicts under the wrong rules. And if partition 0 was the one restored, nothing brought the version back to it.

**Fix.** A restore is a copying of files, so any start of all three replicas may follow one. After such a cold start a hub gives no lease and takes no record
until it has compared versions (`VersionComparison`): partition 0 with every other, and then each other with partition 0. It adopts what it lacks, so a version lives on
if any partition has it. Partitions whose versions contradict each other stop, and say to put back the whole log from one copy. A restored
partition 0 also takes up the others' count of attempts, and until it has compared, it answers questions about the rules with 503.

A replica that has followed a leader which logged verdicts knows that the comparison was made, so a usual failover needs none.

**Tests.** In `RestoreTest`: `aPartitionGetsBackTheVersionsThatAnotherStillHas`, `itLogsNothingWhileItCannotAskForThem` and `partitionsOfDifferentHistoriesStop`.
`UndoneEventsTest.aRestoredFirstPartitionSaysNothingOfTheRulesUntilItHasThemBack`, and `RestoreCheckTest`.

**Cost.** Availability. After a cold start, partition 0 logs nothing until every partition has a leader, and any other partition nothing until partition 0 has got that far.
The same holds for a failover to a replica that has seen no verdict since its process started. With all partitions up it adds a few tenths of a second. `verdict-records` has new messages.
