# A sink that began again left verdicts out

**Found by.** A model that tested clients and Kafka at 00813cf4.

**How it showed.** Some time after a restore, the operator deleted a sink's topic and `TOPIC.cursor`, to fill it anew. It got 3 of the log's 23 verdicts, and `status` showed nothing.

**Cause.** `TOPIC.history` keeps for good which instances were written between the backup and the restore. The sink left those out even when it had no cursor.

**Fix.** A sink with no cursor first saves an empty list there, which voids the earlier ones. Deleting their keys would not do, since a reader sees them until Kafka compacts the topic.

**Test.** `SinkHistoryTest.aSinkThatBeginsAgainLeavesNothingOutForAnEarlierRestore`.

**Cost.** If only the cursor is deleted, those verdicts are now repeated with the rest, as the manual says.
