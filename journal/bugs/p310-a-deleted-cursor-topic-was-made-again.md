# P310: deleting a running sink's cursor topic did nothing

**Found by.** A model that followed the manual at 67d68aa7.

**How it showed.** The sink did not write its verdicts again, and logged nothing.

**Cause.** By default brokers make a missing topic for a producer. The sink's next transaction put its cursor there, and succeeded.

**Fix.** The sink checks the topic's id once a second, and in each transaction after its cursor is written. If that has changed it commits nothing, and begins again with no cursor.

**Also considered.** To ignore a cursor that names another topic's id would also repeat all verdicts after the topics were copied to another Kafka cluster.

**Test.** `SinkHistoryTest.aRunningSinkCommitsNoCursorToATopicThatWasMadeAgainForIt`.

**Cost.** Two more round trips in each transaction. If the broker is quicker than the check, the new topic has the brokers' default settings, and is not compacted.
