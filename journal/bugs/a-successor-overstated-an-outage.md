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

## A successor went by how far the topic had been read

The test failed a third time, on a machine with three busy threads for each core. This time the first wrong verdict lay 95 s into the run, when the connector had run for over a minute. So its absence could not be the cause.

Two runs at once on four cores then printed each report of trouble. Both were a minute behind with reading, and one left gaps at two nodes:

| time | what happened |
| --- | --- |
| 19 s to 56 s | The connector is killed, and then the broker. No gap |
| 56 s to 93 s | The broker answers. The nodes read on as far as the records of 61 s |
| 93 s | All nodes are killed for 11 s |
| 118 s | The broker is paused for 10 s |
| 130 s | The successors take the broker to have been last seen at 61 s. That is within `retry` of the first outage, so the two become one of 112 s |

**Cause.** The first fix above took the newest record that was read for the time at which the brokers were last seen. That time itself was not saved. The rule for overdue records went by a still older time.

**Fix.** A position has a `Sighting`: the last answer, and the overdue time. So a successor knows just what its predecessor did. It costs about 25 bytes in each entry of a topic, and replaces the guess from the records.

The connector's watch is a witness too, since it goes on while a node has no leader, and has its first answer sooner than a reader does: by 4.5 s in one of those runs. Each post says when the watch last saw the brokers calm, and since when they are back. An answer to the watch counts just as one to the node would have, so no assumption is added. A spell that is no longer than `retry` still does not part two outages.

**What the first fix missed.** With it, two more runs took their outages for 13 s to 34 s. But a successor was still told of one that had ended 30 s before, since a node that waits for producers may take no message and so save nothing. It now saves an entry when trouble ends, and every 5 s while it waits or scans.

Those runs also had the broker back 9 s before the connector was paused. A request that is under way times out as soon as the connector goes on, whatever the brokers do. That would have joined the pause to the outage before it, for about 50 s in all. It was found by reading, and did not happen in those runs. `OwnPauses` now excuses a timeout just after a pause of less than half of `max_outage`. That time is unwatched, as if the connector had been killed, and the next timeout counts.

A node now logs why it takes producers to have dropped records, and the test prints those lines.

**Tests.** Four in `DroppedRecordsTest`, from `norAnyInWhichItsPredecessorHadAnswersAndWasOnlyBehindWithReading` on, `OpenSpellsTest` and `OwnPausesTest`.

## Every way to a gap, and whether that test's faults lead there

| a topic's time is a gap if | under those faults |
| --- | --- |
| trouble lasts for over `max_outage` | Yes: through a successor or a paused connector, which are fixed, and through a connector's absence |
| a steady partition pauses among overdue records | Through a successor, which is fixed. The test's ticks stop for some seconds at its end. Otherwise it needs 50 s with no answer |
| a steady partition has a hole of over `max_outage` | No. Its times follow from the numbers of the orders |
| what lies before a straggler does not fit | Not seen. `status` would list that time as lost, and did not in the run that failed |
| Kafka lost or compacted messages, or the topic was replaced | No. A killed broker keeps what it has written |
| a bad record, a skip, a close, a restore or a change of settings | No |

## Still open: a connector's absence

The test kills the connector, then the broker, and then pauses the connector. It does so twice, in 46 s and in 43 s. The start drops out if the new connector gets one answer before the broker dies, for which it has 10 s and 4 s. The end drops out if it gets one in the 17 s after the broker is started. Only cores on which both take longer come near the 50 s. With two runs on four cores the broker took 7 s to 11 s.

**Leader epochs would not be enough.** A message of the old leader's epoch shows that it was taken at some time after it was made, but not when. A broker that hangs for 70 s may wake, take the first 35 s of a backlog, and only then lose its leadership. A reader that starts at 35 s sees the same messages and epochs as if the broker had worked until then. It would also have to show that the old leader's process had ended, as by a refused connection, and that no producer writes with `acks=1` while others are refused. That is not built.

**It has been seen.** With all these fixes, two runs shared four cores with other tests and a build, on a machine with up to six busy threads for each core. One left no gap while its faults lasted. In the other the broker was not seen within its 17 s, and one node left a gap for an outage of 50.2 s, of which the first 14 s came before the broker's death. Neither run got as far as its verdicts: both gave up at the same moment, when `status` had no answer for 15 s.

One more run, which shared its four cores only with other tests, passed. Its longest outage was taken for 35 s.

### The two runs

The connector is away from 100 s to 135 s, and then gets no answer until 155 s, when there is a new leader. Ticks are whole throughout.

- The broker worked until 135 s. No producer waited for over 20 s.
- It hung from 100 s, woke at 153 s, took the ticks that their producer had kept, and lost its leadership. Another producer had given up a sale of 102 s after 50 s, as `max_outage` allows.

Both leave the same messages with the same timestamps and epochs, and the same answers. So the gap that the second needs cannot be spared in the first. `DroppedRecordsTest.norIsItWhereTicksAreWhole` and `butTheSameSignsMayHideADroppedRecord` are the two. The known issues had said that ticks avoid this gap. They do so only if no leader has changed.

A topic whose brokers stamp its messages (`LogAppendTime`) would tell the runs apart. That was not built, since the gap is decided before the backlog is read.

So `KafkaUnderFaultsTest` can still fail, on cores so busy that its 46 s without an answer become 50.
