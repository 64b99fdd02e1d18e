# Kafka, in and out

**Problem.** Most of the services that Obligo should watch write to Kafka already, and the glue that a user would write made 94 to 96% of the `broken` verdicts false ([Plain events over HTTP](events-over-http.md)).
The options below were weighed by reasoning. Only the chosen ones were built and measured.

## Decisions

**Who parses and seals.** The connector could make batches itself and act as a ledger. It would then need the rules' declarations, the ids and the open epochs, and a way to get them back after a crash.
So it only carries bytes, and the node feeds them to the `LiveSource` that HTTP uses, with each partition as a named writer. The offsets are in the same entry as the events.

**No leases.** A part names the offset that it begins at, and the node ignores it unless that is the saved one. So two connectors, or a post that comes twice, do no harm.
Each machine's connector reads only while a process of that machine leads the node, which gives failover for nothing. Sinks follow the leader of the log's first partition, and Kafka's transactional id fences an earlier one.

That fails for two connectors on one machine, which fence each other in turn. `kill -9` of the command left its connector running, so the next command made a second, and the sink fell ever further behind. A connector now ends with the command that started it.

**Partitions in step.** Over HTTP, ids expire by the time that the source has served. For a topic that is wrong: a repeat may wait in Kafka while the connector is down, or lie in a partition that is read hours later.

| ids expire by | fault |
| --- | --- |
| the clock | a repeat is saved twice after an outage, and a backlog at full speed overfills the table |
| the sealed time, stamped with the greatest time of any partition | one sparse partition far ahead keeps all ids, and the source wedges |
| **the slowest partition, with no record taken over 10 s ahead of it** | built. A record that must wait still moves its partition's frontier, or a silence of hours in the history would stop all |

The first run of the random test wedged all the same, in its small heaps: they had room for fewer open epochs than those 10 s. That room is now added for a topic.

**New partitions.** A partition that the connector has not heard of would be sealed past. So it describes the topic after each fetch, and before each post. That is one call to a broker for each post.

**An idle cut** must not rest on the connector's clock, or on a post's delay. It echoes a time that the node gave before it asked for the partitions' ends.

**A loss** to retention is a gap up to the next record's time plus the lateness. To end it at the present would make a gap of all the history that follows.

**The sink's cursor** is in a compacted topic. A consumer group's offsets can join a transaction too, but their metadata is limited to 4 KiB, and they expire after a week of idleness. The sink would then begin again in silence.

**A group on one topic** reads it once for each member. One reader could deal the records out, but then a slow member would hold up all, and it would need each one's offsets.

## Checks

| check | result |
| --- | --- |
| `KafkaUnderFaultsTest`, 240 s, seed 1: three services of two instances, 3,000 events a second each, 2% late and 1% repeated, lateness 10 s. 17 faults: kills and pauses of nodes, the connector and the broker, and kills of the log | 2.16 million events saved once, none late. All 1.44 million verdicts right, and each once in the log and in Kafka |
| the same load for 80 s with no faults, lateness 2 s | 113 false alarms, all of instances in the first 3 s, and each explained. Over HTTP, 603 in the first 8 s |
| `KafkaUnderFaultsTest` on the new core, 150 s, seed 1, 11 faults of all nine kinds | every verdict right, and once in Kafka |
| over HTTP on the new core, 80 s: with three faults, and with none but a lateness of 2 s | every verdict right; and 615 false alarms, all in the first 8 s, each explained |
| `TopicSourceTest` with 100 seeds: uneven reading, stale posts and failovers | the batches of the sorted events |

The guide was followed with `kcat`, and with all four kinds of compression. All ran against one broker. A change of leader among several brokers, and a partition that is truncated, have not been tried.

## Speed

On four busy cores, with the broker and the writers, a node took 52,000 of 100,000 events a second, and all cores were full. A profile at 50,000 was flat: about 2.2 microseconds for each event on the request's thread,
1.4 on the source's, and a fifth of a core still in the compiler. A topic has one post in flight, so those two add up, to a limit of about 250,000 a second for one node. That is an estimate.
So nothing was tuned, and the benchmark was moved to an idle machine, where [both ways kept up](../docs/benchmarks.md#sources). That also settles the backlog that HTTP had on three busy cores.
