# Two outages of Kafka that the node did not count left no gap

**Found by.** A model that tested Kafka sources at 67d68aa7. Both take a partition that is not steady, and producers that drop records.

| how it showed | cause | fix |
| --- | --- | --- |
| A broker's certificate expired, and 8 of 24 paid sales were `broken` | Only a timeout counted as trouble, and a handshake fails at once | A failure of TLS or SASL counts as a silence of the brokers |
| The broker and the connector were away together, and 10 of 16 were `broken` | The node knew of the election, but looked for holes only in steady partitions | In any other partition, each silence of over a second among the overdue records is a gap |

**Also considered.** Messages of one leader epoch on both sides of a silence seem to excuse it. But a broker that hangs may wake, take part of a backlog, and only then be replaced. And an idle partition has no second message.

**Tests.** `TopicReaderTest`, and `DroppedRecordsTest.soIsAnySilenceOfAPartitionThatIsNotSteady`.

**Cost.** A partition that is not steady gets a needless gap in two more cases that last over `max_outage`: the connector's own password is wrong, or no connector runs while a leader changes cleanly. A restore is such a time too. The node cannot tell these from the two above. After a wrong password it also waits a minute.
