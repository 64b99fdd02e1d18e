# W104: an outage of the brokers was sealed before producers were back

**Found by.** A model that tested Kafka sources at e2d2d397.

**How it showed.** With `"idle": "cut"`, a restart of the broker made 160 of 425 paid sales `broken`.

**Cause.** The connector was back before the producer, found the partition read to its end, and sealed up to the present. With `"wait"`, the first of two producers to come back did the same to the other.

**Fix.** Each post says when the leaders of all partitions last answered, with enough replicas in sync. `BrokerOutages` takes any second without such an answer for an outage, since the brokers may have been down with the reader. No seal passes the start of an outage until the brokers have been seen to serve for twice its length, for at most 10 s more than its length, and for at most a minute. That start is saved with the offsets, so a failover does not end the wait. The guide no longer uses `"cut"`: a producer that is cut off alone looks idle to every reader.

**Test.** `UnseenTopicTimeTest`: with a cut, with a failover during the wait, and with two producers. `KafkaTest` now also expects the wait after its wrong password is mended.

**Cost.** Verdicts come back later after an outage, by the wait. At first [a failover counted as one](a-failover-was-taken-for-an-outage-of-kafka.md). A new source waits 10 s once. Every post asks the brokers for the ends of the partitions, which only `"cut"` did. The journal's format is 6.

**Also considered.** Holding back only the idle cut leaves the case of two producers. `Hold` stops all seals, so a reader whose every round takes over a second would never seal; here each outage ends on its own. Holding back the reading too would put a late producer's records behind a newer one, which seals them out. The first version cut idle partitions with `"wait"` too, since it now knew their ends. The reproductions passed all the same, and `KafkaTest` caught it.
