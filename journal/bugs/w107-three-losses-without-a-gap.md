# W107: three ways for a topic to lose messages without a gap

**Found by.** A model that tested Kafka sources at e2d2d397.

**How it showed.** Paid sales were `broken` after a topic was made again with fewer partitions, was set to be compacted, or was trimmed in a cluster's first minutes.

**Cause.** The slowest partition was forgotten before anything marked its time as lost. The policy was checked only when a reading began. And messages younger than five minutes were supposed to be there still.

**Fix.** A topic that is replaced makes a gap of all that any old partition had reached. If its name has changed too, the gap lasts to the present, since the new topic's records say nothing of the old one's. The policy is asked for after every fetch, and the node saves that it was compacted, so that what was unread becomes a gap when the policy is set back. Deleted messages are a loss unless an old message follows them.

**Test.** `UnseenTopicTimeTest` and `TopicReadingTest` have a case for each.

**Cost.** One more request to a broker for each post. A new cluster on a quiet topic whose messages have all expired begins with a gap, until its first record or for `max_ahead`.

**Also considered.** To treat every hole in the offsets as a loss would make a gap at each transaction, whose markers the consumer does not show. So compaction that is turned on and off again while no connector runs still goes unnoticed.
