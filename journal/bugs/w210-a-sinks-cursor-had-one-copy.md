# W210: a sink's cursor had one copy

**Found by.** A model that tested Kafka sinks at 2ac8620d.

**How it showed.** The verdicts' topic had two copies. One broker died, and the sink stopped. It came back with an empty disk, and the sink wrote every verdict again, with no warning.

**Cause.** The sink's own topics got the brokers' default of one copy. An empty cursor topic was taken for a new sink.

**Fix.** `SinkTopics` creates them with at least the copies of the verdicts, and reassigns those that have fewer. That needs a right which a sink may lack, and copies can lose a tail too. So the last verdict of each transaction, and each mark in the history, carries the cursor as a `CursorStamp`. The sink goes on from the newest that it finds.

To delete the cursor's topic must still begin again. A deleted topic gets a new id and an emptied one does not, so each stamp names that id.

**Also considered.** To stop at an empty topic would avoid the repeats, but not a cursor that has only gone back. It remains for a sink of an earlier release that has no stamp yet. To go back to a mark, as after a restore, needs the history, which may have been on the same disk.

**Tests.** `SinkHistoryTest.aCursorOutlastsTheMessagesOfItsTopicButNotItsDeletion`, and the first of `TwoBrokersTest`.

**Cost.** One header for each transaction, and at each start a fetch of the end of each partition.
