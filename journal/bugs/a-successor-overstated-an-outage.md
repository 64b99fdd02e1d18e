# A source's successor overstated an outage of the brokers

Found by `KafkaUnderFaultsTest`, which failed once on busy cores with an `undecided` where the saved events prove `broken`. Its logs were not kept, so the cause was found by reading, and then shown in virtual time. That it is this run's cause is an inference.

**Cause.** A successor took the brokers to be last seen at the time that was watched. That is held back for up to a minute while producers are waited for. So a short outage, a failover and another short outage added up to more than `max_outage`, and left a gap.

**Fix.** Trouble begins no sooner than the newest record of the partition that is furthest behind. The predecessor had read that, so the successor assumes no more than it knew.

**Test.** `DroppedRecordsTest.butTakesNoTimeForAnOutageInWhichItsPredecessorOnlyWaitedForProducers` fails without the fix.

## A reader's absence counted too

The test failed again in that way, with four busy threads for each core. The broker was down for 18 s, soon after the connector had been killed. The processes' logs were not kept, and one more run under load passed without the fix, so this cause too is an inference. The first wrong verdict puts the gap's start, less the lateness, shortly before the connector's death.

**Cause.** Up to a minute in which nobody looked was added to the outage that followed it. So 35 s without a connector and 20 s without brokers left a gap, though no partition had a hole.

**Fix.** If all partitions were steady, a silence begins at most 10 s before it is reported. The time before that is left to the rule for holes in overdue records, as it already was after a longer absence.

**What it gives up.** If the brokers did fail during such an absence, and one producer drops records while another keeps the same partition regular, no sign is left. The manual states that limit. A reader that is short of processor time can also report a silence later than 10 s: 16 s was seen.

**Still open.** If some partition is not steady, the absence still counts, and the gap may be needless. The leader epochs of the backlog's messages could show how long the old leader took them.

**Test.** `DroppedRecordsTest.whatNobodyWatchedBeforeAShortOutageIsAGapOnlyIfASteadyPartitionHasAHole` fails without the fix.

**That fix was taken back**, with its test, since it traded a needless gap for a possible false verdict. So the absence counts whether or not the partitions are steady.
