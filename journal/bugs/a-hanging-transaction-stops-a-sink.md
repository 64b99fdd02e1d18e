# A transaction that Kafka leaves hanging stops a sink

Found when `SinkHistoryTest.aCursorOutlastsTheMessagesOfItsTopicButNotItsDeletion` failed once in a full run, and traced by a model. **Still open.**

**How it shows.** The only broker is killed just after a sink's commit, and returns without two of the sink's three topics. The sink then says that its topic "cannot be read to its end", also when it begins again. That happened in 2 of 82 tries on full cores.

**Cause.** Kafka answers a commit before it has written the markers that end it. In both cases the surviving partition still had the transaction open, while the coordinator had none. So no reader of committed messages can pass it.
We did not find why the broker left the marker out, nor whether that takes the lost topics.

**What would mend it.** Nothing that the sink may do: it must not abort the transaction unasked, since Kafka had confirmed the commit. Its error now names the partition, the offset and this cause, which `OffsetRangeTest` checks.

**Test.** None shows it. That test is about lost topics, and met this race by chance. It now kills the broker only once the commit is complete, and asserts what it did before.
