# What a source cannot see breaks promises

**Stated as [assumptions and costs](../../docs/promises.md#sources-and-kafka), which exact writers do not have.** Models that tested sources at e2d2d397 found these. No fix is possible for any of them. `BlindSpotsTest` shows the first three, and is expected to fail.

| what happens | promise | why no fix is possible | way round |
| --- | --- | --- | --- |
| Most clocks are ahead before any writer has posted, so `"any"` or `"cut"` seals early | V12, K7 | [It equals a run that begins later](../seals-that-were-guesses.md#what-no-process-can-tell) | Name the writers, or write ticks |
| A writer that `"any"` does not know, or a producer under `"cut"`, is cut off, and its events are late | V1, S13 | It equals a run with no such writer, in which the node must seal | The same |
| By `"arrival"`, a failover leaves a gap, so instances are `undecided` | V7, K1 | A record that was put off equals one that was just made, so the node cannot know what the outage would have held | Give the records times |
| A wait ends when Kafka or the log deletes by its retention, or after `max_lateness` | O26, V7 | The operator has set that bound. What is missing ends as a gap, or as a refused cursor | Raise the bound |

## Kafka

Each row names two runs in which the brokers give a reader the same answers to every question. In the first, a node must seal, or a healthy topic gets no verdicts. In the second that seal is false. So no reader can be right in both.

| what happens | the healthy run | the run that looks the same |
| --- | --- | --- |
| Under `"cut"`, a producer is cut off | It has nothing to say | Its records do not reach a broker. No broker knows of them, or of its attempts |
| A producer drops records with no long outage or hole | It never made them | It made them and dropped them, while another producer kept the partition steady, or none ever was. A producer need not number its records |
| Kafka loses a tail that nobody has read | Those messages were never written | A leader took them with `acks=1`, or an unclean election dropped them. The new leader's log and epochs are those of a clean election at that offset, and the old leader's disk is gone |

Three more cases were listed here, and a reader can see them. [Compaction](unseen-compaction.md) leaves holes in the stored batches. While a replica in sync is dead, producers wait for it. While a leader is deposed, they may be stuck at it. Both are [outages](w208-a-deposed-broker.md) now.
