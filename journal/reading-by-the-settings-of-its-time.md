# Reading a topic's message by the settings of its time

**The problem.** A source's settings can change while its topic has unread messages, and a restore or a lost site has it read old ones again. They were read by the newest settings, which gave false verdicts ([W303](bugs/w303-a-topic-was-read-by-later-settings.md)).

The options were weighed by reading, and only the last was built.

| option | trouble |
| --- | --- |
| End the change's gap at the time of the change | One line, and never false. But a restore of yesterday's backup would lose a day that Kafka still has, and so would a backlog |
| Keep the old settings until the node has read up to the change | Partitions are read up to 10 s ahead of each other, so new messages would meet old settings. `apply` would wait for the backlog, and for ever if the change is to mend a halt |
| Log each partition's offset with the version | Exact. But `apply` would need the brokers, and versions that are logged already have none |
| **Choose for each message, by its times and by what each reading gives** | It needs nothing stored, since a version has its time. The same message is read alike before and after a restore |

Producers send records that fit both settings while `apply` runs, so any moment of that run will do as the border.

**The first guess was too simple.** It chose by the record's time alone. But a producer that lags by an hour goes over to the new form with an hour of old times still to send, and the old settings would pass those over. Kafka's timestamp alone fails too, since a producer may set it to anything. So `FormerReading` goes by this table, for a record whose time is before the change:

| the former settings | the later ones | it gives |
| --- | --- | --- |
| find a flaw | make events | those. A change may be made to mend a halt |
| find a flaw | pass it over | a gap, unless Kafka's timestamp is after the change |
| make events | find a flaw, or pass it over | the former's |
| pass it over | find a flaw | that flaw, if Kafka's timestamp is after the change. Otherwise a gap, if it [may be of a known type](bugs/late-2-a-lagging-bad-record-was-passed-over.md) |
| make events | make the same, but for optional fields | those with more fields |
| make events | make others | a gap, with those of the side of Kafka's timestamp |
| pass it over | make events, and Kafka's timestamp is after the change | those |
| pass it over | make events of a type that is new to the source | nothing. `Widenings` keeps rules from reading that type before the change |
| pass it over | make events of a known type | those, and a gap in their epoch |

In the last row, either the record was passed over in its time, or a lagging producer gave Kafka the record's own time. Nothing tells which.

**The second guess was too simple as well.** The former's events always won, and so did any reading without a flaw. A model that attacked that [found false verdicts](bugs/a-former-reading-dropped-fields-and-flaws.md).

**Lateness.** A backlog that was promised a longer lateness would need more open epochs than the node now has room for. So it ends as a gap, up to the change.

**What is assumed.** No record that fits only the old settings has a time after the change. That takes a producer's clock which is ahead by more than the time for which it sent both forms.
