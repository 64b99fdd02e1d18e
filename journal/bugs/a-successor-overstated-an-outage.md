# A source's successor overstated an outage of the brokers

Found by `KafkaUnderFaultsTest`, which failed once on busy cores with an `undecided` where the saved events prove `broken`. Its logs were not kept, so the cause was found by reading, and then shown in virtual time. That it is this run's cause is an inference.

**Cause.** A successor took the brokers to be last seen at the time that was watched. That is held back for up to a minute while producers are waited for. So a short outage, a failover and another short outage added up to more than `max_outage`, and left a gap.

**Fix.** Trouble begins no sooner than the newest record of the partition that is furthest behind. The predecessor had read that, so the successor assumes no more than it knew.

**Test.** `DroppedRecordsTest.butTakesNoTimeForAnOutageInWhichItsPredecessorOnlyWaitedForProducers` fails without the fix.
