# W203: an outage was sealed though producers had dropped their batches

**Found by.** A model that tested Kafka sources at 2ac8620d.

**How it showed.** The broker was down for 150 s, and 114 of 155 paid sales were `broken`.

**Cause.** The node [waited](w104-an-outage-of-the-brokers-was-sealed.md) for what producers had kept, and then sealed all. Kafka's Java producer drops a batch after 120 s, and fails a send after 60 s.

**Fix.** Two kinds of evidence end time as a gap. Both are saved with the offsets, since a successor usually sees the end of what its predecessor saw begin.

- `BrokerTrouble`: the reader saw for longer than `max_outage` that producers could not write.
- `PartitionHoles`: a partition whose `Rhythm` was steady has a hole of that length. It is the rule of HTTP writers, but needs no wait, since a producer sends in order. It also covers a power cut that takes the brokers and the cluster together, and a producer that is cut off alone.

A shorter hole counts [within a long outage](../attacking-the-kafka-connector.md#what-broke).

**Options.** These were weighed by reasoning.

| option | why not |
| --- | --- |
| Every unwatched time of that length is a gap | A cluster that is stopped for a night, or restored, would give up a whole backlog that Kafka has kept |
| Only the hole | A topic that is written seldom has none to show, and a producer that keeps its records longer fills another's |
| Only the outage that was seen | Nobody sees a power cut |
| Any silence of the brokers is a gap | The connector may be the one that is cut off. If no leader has changed and all partitions were steady, their times decide |
| `max_lateness` as the length | Some set it to their lateness, and every restart of a broker would be a gap |
| With `"cut"`, wait for a steady partition that falls silent | To take that for idleness is what the setting asks for. Each end of business would be a gap |

The first version of the rule for holes would have made all the time of a healthy topic a gap, if a slow producer wrote it without keys: Kafka's partitioner then fills one partition for minutes, and moves on. A hole is now forgiven if another partition's run begins just where it does.

**A stray time.** One record 50 s ahead moved its partition's watermark there, while the records behind it waited to be taken in step, and so were late. `CredibleTimes` counts a record no further than the node's clock, or than the records just after it. A second reading after a lost site still believes every time, since the lost journal may have.

**Exact partitions.** Ticks with an `until` were not built. One producer that writes a partition in order, with a lateness of 0, already states its watermark in each record, and the offsets number them.

**Tests.** `DroppedRecordsTest`.

**Cost.** About 15 bytes in each entry of the journal, and 10 for each offset. A producer that is stopped for longer than `max_outage` now leaves a gap, if it wrote steadily.
