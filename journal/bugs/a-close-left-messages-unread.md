# A Kafka source could close with messages unread

A model suspected it from the code. Two tests in virtual time showed it. It was not run on real processes.

**How it showed.** A second `skip --as closed` closed the node at once, without what had been written since the first had given up. So did a first one, if the node refused posts for 10 s because it was overloaded or its disk was full.

**Cause.** The partitions' ends were noted once for a whole term. And a refused post did not count as an answer of the brokers, so the topic seemed to be out of reach.

**Fix.** A request that comes over 2 s after the last takes the newest ends. A refused post counts as an answer, and gives its ends.

**Tests.** `TopicBacklogTest.aCloseThatIsAskedForAgainLaterReadsWhatWasWrittenMeanwhile` and `aNodeThatRefusesPostsDoesNotCloseAsIfItsTopicWereGone`.

**Cost.** A node with unread messages does not close until it has room for them.
