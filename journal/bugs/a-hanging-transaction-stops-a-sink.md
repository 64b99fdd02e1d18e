# A transaction that Kafka leaves hanging stops a sink

Found when `SinkHistoryTest.aCursorOutlastsTheMessagesOfItsTopicButNotItsDeletion` failed once in a full run, and traced by a model. **Still open.**

**How it shows.** The only broker is killed just after a sink's commit, and returns without two of the sink's three topics. The sink then says that its topic "cannot be read to its end", also when it begins again. That happened in 2 of 82 tries on full cores.

**Cause.** Kafka answers a commit before it has written the markers that end it. In both cases the surviving partition still had the transaction open, while the coordinator had none. So no reader of committed messages can pass it.
We did not find why the broker left the marker out, nor whether that takes the lost topics.

**What would mend it.** Nothing that the sink may do: it must not abort the transaction unasked, since Kafka had confirmed the commit. Its error now names the partition, the offset and this cause, which `OffsetRangeTest` checks.

These were weighed later, with the test below in hand, and none was built:

| option | why not |
| --- | --- |
| read past it, and go on | The topic's readers still stop there. The operator's only tool aborts the transaction, and the sink's cursor would then be beyond verdicts that nobody gets |
| end it with the sink's next commit, whose marker has the same producer id | That needs a message in the user's topic. And if the missing marker was that of an abort, it shows verdicts that were written again. With its other topics lost, the sink cannot tell which |

**Test.** `SinkHistoryTest` (hanging-transaction) cuts the last marker from a killed broker's segment, and the sink then stops with that error. The test that met this race by chance now kills the broker only once the commit is complete.
