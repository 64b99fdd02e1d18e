# A change of `topic` could read both topics again

**Found by.** A model that tested Kafka sources at e2d2d397, which saw it once after a kill.

**How it showed.** With `topic` changed to and fro three times, 40 messages were saved as 60 events.

**Cause.** A source knew its offsets in one topic only, and read any other from its start. The machines are changed one at a time, so a failover can lead back to the old topic, and then to the new one again.

**Fix.** The offsets of the last four topics that were left are saved with each seal, by Kafka's id. A source that returns to one reads on from there, after a gap.

**Test.** `UnseenTopicTimeTest.leadersThatDisagreeOnTheTopicReadNeitherAgain`.

**Cost.** About 25 bytes in each seal for each topic that was left, and a few for each of its partitions.
