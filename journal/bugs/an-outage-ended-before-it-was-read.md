# An outage of the brokers ended before its records were read

**Found by.** A model that tested [the watch of the brokers](a-failover-was-taken-for-an-outage-of-kafka.md), which made it likely.

**How it showed.** The broker was down for 20 s, and the node had no leader until 45 s after that. Of two producers, one sent what it had kept 4 s after the other. Of 100 paid sales, 86 were `broken`.

**Cause.** The watch showed that the producers had had their time, so the first post ended the outage. The first producer's newer records then sealed it, while the second's lay a few posts further on. Before the watch, a backlog that took longer to read than the wait would have done the same.

**Fix.** Each post has the partitions' ends. An outage lasts until every partition is read to where it ended when the wait was over.

**Test.** `UnseenTopicTimeTest.anOutageLastsUntilWhatWasWrittenDuringItsWaitHasBeenRead`. Two more cases show that an idle partition and a long backlog cannot make it last for ever.

**Cost.** The first verdicts after an outage wait until its backlog is read.

**Still open.** `aKeptRecordIsInTimeThoughTheBacklogBeforeItExceedsTheRoom` shows it. If that backlog has over 200,000 events, or fills the room for open epochs, only a seal lets the source read on. The outage then ends, and a kept record that lies further on is late. To make a gap of it instead would leave every long stop of the cluster undecided.
