# K14: a node closed without its topic's unread messages

**Found by.** A model that listed the [limits of an earlier fix](a-close-dropped-a-topics-messages.md).

**How it showed.** If the topic could not be read for 10 s while a retired node closed, the messages that waited in it got no verdict. A retired node closes by itself, so a long outage of Kafka was enough.

**Cause.** Silence was taken for a deleted topic.

**Fix.** The close waits until the topic is read, or the brokers say that it does not exist. `skip --as gap` gives up one that is out of reach, and `status` says so. That word lapses at the next answer of the brokers, and at a failover.

**Test.** `UnseenTopicTimeTest.oneWhoseTopicIsOutOfReachClosesOnlyWhenThatIsReadOrGivenUp`. `aNodeWhoseTopicIsGoneCanStillClose` took silence for deletion too, and now has the brokers say it.

**Cost.** If the brokers are gone for good, the close takes one more command.
