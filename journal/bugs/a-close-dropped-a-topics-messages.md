# Closing a retired node dropped its topic's waiting messages

**Found by.** A model that tested the fixes of Kafka sources.

**How it showed.** One of two partitions fell idle, and 15 s later the other got 20 sales. The node was retired, and closed with `skip --as closed`. None of the 20 got a verdict.

**Cause.** A source takes no record that is over 10 s ahead of its slowest partition, and the close refused every further post at once.

**Fix.** The close first notes the partitions' ends, stops waiting for those that are read so far, and begins only when all are.

**Test.** `UnseenTopicTimeTest.aNodeClosesOnlyOnceItHasSavedWhatAnIdlePartitionHeldBack`.

**Cost.** A close waits for the backlog, and for a halted partition to be skipped. If the topic cannot be read for 10 s, as when it has been deleted, the node closes without it.
