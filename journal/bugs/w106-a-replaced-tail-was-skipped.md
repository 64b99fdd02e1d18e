# W106: messages that replaced a lost tail were skipped

**Found by.** A model that tested Kafka sources at e2d2d397.

**How it showed.** After an unclean election and a restart of the connector, 52 of 100 committed messages were never read, and there was no gap.

**Cause.** Only the offset was saved. A consumer notices a truncation by the leader epoch of what it last read, and a new consumer had none.

**Fix.** The leader epoch is saved with each offset, and given to the consumer when it seeks. It then goes back to where the logs diverge, after a gap. A leader that is older than the saved epoch, as after a restore of the brokers, also leaves a gap; no test covers that case.

**Test.** `TopicReadingTest.aNewReaderNoticesThatTheTailWhichWasReadHasBeenReplaced` cuts a real broker's log. `UnseenTopicTimeTest` checks that a successor has the epoch.

**Cost.** A byte or two for each offset in the journal. Offsets from before the upgrade have no epoch until their partition's next message. A tail that is lost before any of it was read leaves no trace for a reader, and the manual says so.
