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
| cannot read it | | what the later ones do. A change may be made to mend a halt |
| can | cannot, or pass it over | what the former ones do |
| can | make events, and Kafka's timestamp is after the change | those events |
| make events | make events | the former's |
| pass it over | make events of a type that is new to the source | nothing. `Widenings` keeps rules from reading that type before the change |
| pass it over | make events of a known type | those events, and a gap in their epoch |

In the last row, either the record was passed over in its time, or a lagging producer gave Kafka the record's own time. Nothing tells which.

**Lateness.** A backlog that was promised a longer lateness would need more open epochs than the node now has room for. So it ends as a gap, up to the change.

**What is assumed.** No record that fits only the old settings has a time after the change. That takes a producer's clock which is ahead by more than the time for which it sent both forms.
