# Two outages of Kafka that the node did not count left no gap

**Found by.** A model that tested Kafka sources at 67d68aa7. Both take a partition that is not steady, and producers that drop records.

| how it showed | cause | fix |
| --- | --- | --- |
| A broker's certificate expired, and 8 of 24 paid sales were `broken` | Only a timeout counted as trouble, and a handshake fails at once | A failure of TLS or SASL counts as a silence of the brokers |
| The broker and the connector were away together, and 10 of 16 were `broken` | The node knew of the election, but looked for holes only in steady partitions | In any other partition, a silence of over a second among the overdue records is a gap, if the leader changed in it or within `max_outage` and 10 s before. So is one that lasts to the present |

**A mistake on the way.** At first every such silence was a gap. Another model showed that one clean election since a backup then made all of a restored topic's alarms `undecided`. The leader epochs of the messages now say where the election was.

**Limit.** A broker that hangs unwatched may wake, take a long backlog, and only then be replaced. What was dropped in that hang leaves no sign in such a partition.

**Tests.** `TopicReaderTest`, and `DroppedRecordsTest.soIsAnySilenceOfAPartitionThatIsNotSteady` with the test after it.

**Cost.** A partition that is not steady gets a needless gap in two more cases that last over `max_outage`: the connector's own password is wrong, or no connector runs while a leader changes cleanly. A restore is such a time too. The node cannot tell these from the two above. After a wrong password it also waits a minute.
