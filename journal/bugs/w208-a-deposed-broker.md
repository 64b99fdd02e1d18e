# W208, W209: a deposed broker was taken for an idle partition, or for a restore

**Found by.** A model that tested Kafka sources at 2ac8620d.

**How it showed.** A broker lost only its link to Kafka's controller, and was replaced as leader. With `"cut"`, 10 of 11 paid sales were `broken`. With `"wait"` the node stalled. After restarts of the connector, 30 sales had 49 verdicts.

**Cause.** Such a broker never hears that it was replaced, and answers with its old end and no error. Kafka's clients stay with it for five minutes. A new admin client that happened to ask it saw an older leader epoch and a shorter log, which is what a restored broker shows, so the saved offset went back.

**Fix.** A leader's successor was in sync with it. So after each fetch `MetadataClient` asks every broker with a replica who leads, and `Leaders` compares their views. What a fetch has learned counts only if all replicas in sync agreed, before and after it. `TrustedBrokers` starts the usual clients at brokers that are up to date, and replaces them if one that they know is deposed. A sink reads its cursor under the same check, since an old end would have given it an old cursor.

Producers may be stuck at the deposed broker too. So the node treats the time as an outage, and after `max_outage` as [a gap](w203-producers-dropped-their-batches.md).

**Options.**

| option | why not |
| --- | --- |
| A short `metadata.max.age.ms` | A client prefers a broker that it is connected to, which is the deposed one. By reading; not tried |
| Ignore an answer with an older epoch than was saved | A restored broker gives the same answer, and would be waited for for ever. It does not mend W209 |
| Ask a broker something that it must pass to the controller | Each such request needs rights over the cluster, or changes something |
| A new admin client for each question, bootstrapped at one broker | A handshake of TLS and SASL for each broker and post |

Kafka's public clients cannot send a question about metadata to a chosen broker, so `MetadataClient` uses their `NetworkClient`, which may change between versions. The version is pinned, and is shipped with the connector.

**What else it ends.** While a replica in sync is dead, producers' records wait for it, and `"cut"` took that for idleness. That is now an outage too.

**Tests.** `TwoBrokersTest`, with a real link that is cut, and `LeadersTest`. The first attempt at that test cut only the address in `controller.quorum.voters`. It never saw a deposed leader, probably because the broker then reached the controller at its advertised address. Each broker now has its own hosts file.

**Cost.** One connection to each broker with a replica, and one request to each for every post, in place of one request in all. A broker that only follows must now be reachable.

**Limit.** A broker is believed if it alone is in sync by its own view, and no other that the connector knows answers. To be wrong then, it must have had a follower added by the controller without hearing of it.

**A mistake on the way.** The first version dropped the view of a broker with no replica as soon as it came. If that was the first answer, no view was left, and the connector ended. It was found by reading, since every test had a replica at every broker. `TwoBrokersTest.aBrokerWithNoReplicaMayBeTheFirstToAnswer` has that case.

**Under load.** Each was run once, on four cores.

| run | result |
| --- | --- |
| `KafkaUnderFaultsTest`, seed 1, with 20 faults | Passed |
| The fault check's `kafka`, seed 762370, with 135,468 instances | `on-time-again` failed, and no other check did. After all processes were killed, the topics' backlog came at once, and 19,223 verdicts took up to 13.4 s in a healthy spell, with the cores 100% busy. The run was not repeated on an earlier build, so whether this change adds to that is not known |
