# The messages of a topic that was moved counted twice

Found by a model that tested `62dc1490`.

**How it showed.** A topic was replaced by a copy of itself, as after a move to other brokers. Each of 20 orders had been paid once, and all 20 instances of `count[-10,400](paid(order == s.order) at bank) <= 1` were `broken`.

**Cause.** A topic with another id is read from its start. Its old messages were saved as late events, with no mark that they [may be repeats](read-again-counts-twice.md). An `id` knew only those of the last `repeats_within`.

**Fix.** When the topic changes, every late event from before that moment is marked. With no `id`, so is an event that equals one of an epoch that was open then, also after a failover. Those 20 instances are now `undecided`.

The old messages are not passed over, since nothing shows that the last topic had them. So they still start instances of their own.

**Test.** `CopiedTopicTest`.

**Cost.** After a topic is made again, a true late event from before then makes a count or a sum that depends on it `undecided`.
