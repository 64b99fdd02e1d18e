# W306: records that a follower could not copy passed for an idle partition

**Found by.** A model that tested Kafka sources at 67d68aa7.

**How it showed.** The link between two brokers failed for 25 s. With `"cut"`, 50 paid sales were `broken`, and once 9 with `"wait"`.

**Cause.** A follower counts as in sync for 30 s after its last fetch. Meanwhile the leader appends records, answers no producer, and shows readers only what the follower has. That end stood still, and no broker reported trouble.

**Fix.** `TopicFacts.copiedEnds` first asks each leader where its log ends, and returns the consumers' ends only once they have come so far. Until then neither the reader nor the watch has an answer, so the time is an outage like any other. After 4 s it is reported as trouble, which becomes a gap after `max_outage`.

Kafka tells a log's true end to a `ListOffsets` request in the name of its debugging replica, with the rights that the connector already has. A broker of another make may answer that with the consumers' end, and then this bug remains. None was tried.

**Also considered.** The brokers' metrics and `DescribeLogDirs` show a follower's lag, but need other ports or rights. A probe record needs the right to write to the users' topic.

**Test.** `TwoBrokersTest.aPartitionWhoseFollowerCannotCopyIsNotIdle` cuts a real link.

**Cost.** One more request to each leader for every post and every look of the watch, one after another. A post waits as long as the copying takes. While one partition is not copied, no other is read.
