# sink-repeat: an event whose index moved in a restore gets a second verdict in a sink

It was recorded when restores were built. An epoch that an HTTP source had open at the backup is sealed again with other events, so their indexes move. So do a topic's, if its second reading has other late events, or other declared types.

## Both verdicts have a trigger: fixed

**Fix.** `EqualTriggers` pairs each verdict of the restored log with one that the topic has for the same rule, node, epoch and trigger. Each of the topic's stands for only one. The pairs are saved in `TOPIC.history`, in the transaction of the cursor.

This was rejected before, since the topic's verdict may be that of an equal event which the restore lost. But then the topic still has as many verdicts with that trigger and epoch as the log, and nothing else tells such events apart. The sink already made that choice when their indexes were equal.

**Test.** `InstancesTest.anEventWhoseIndexHasMovedGetsNoSecondVerdict`, and `SinkHistoryTest.aVerdictStandsForOnlyOneMovedEventThoughTheSinkRestarts`. A row of `aVerdictIsLeftOutOnlyIfItsEventHadOne` had expected the repeat.

**Cost.** One more entry in `TOPIC.history` for each alarm that is left out.

## One of them is `met`, or the event has another epoch: still open

`InstancesTest.aMetEventWhoseIndexHasMovedGetsNoSecondVerdict` shows it.

No sink can mend that. Suppose that the topic has `met` at index 1, and the restored log has `undecided` at index 0 with the trigger x.
Either x was that met event, and this is a repeat. Or the met event was lost with the restore, and x was still open.
A `met` verdict has no trigger, so the topic and the log are the same in both cases, and a sink that never repeats would sometimes lose an alarm. Likewise, a late event that is on time in the second reading looks like an equal event of another epoch.

**What was tried.** In an epoch that was sealed again, each `met` of the topic was made to stand for one verdict with no equal trigger. The marked test then passed, and three other cases of `InstancesTest` failed, since the sink left out an alarm that may be another event's. It was taken back, because a lost alarm is worse than a repeated verdict.

**What is done instead.** Each verdict that the sink cannot place gets the header `obligo.may-repeat`: those of a topic's node, and of an epoch that was sealed again, up to the last epoch that the topic had from that node. Consumers for which a repeat does harm can set those aside. An event that was on time, and is late in the second reading, can fall beyond that epoch. `SinkHistoryTest.aVerdictWhoseEventMayHaveBeenMetAtAnotherIndexSaysSo` checks the header.

So the proof holds for any sink, but not for any design. A fix needs a name for each event that survives a restore, in the journal, the verdict log and each verdict. A message has one in its partition and offset, and a posted record in its place among the journal's entries. That has not been built. These ways to bring it to the sink were weighed by reasoning:

| option | what it needs |
| --- | --- |
| Log the name with each instance | A few bytes more for each, in the journal, the pending set, the shelf, the archive and the stream of verdicts. That is about what an obligation costs, and every source would pay it, with or without a sink |
| The sink asks the node for an epoch's names | The sink stops while a node is away, and the journal may have been trimmed before a long deadline |
| The second reading replays the first, by its [bookmarks](../bookmarks.md) | Those after the backup are lost with the log, so the sink would have to keep them for the source. Events that could now be on time would be late again, and HTTP is not helped |
| Pair equal triggers across epochs | An equal event that was still open could lose its alarm |

The first is the only whole fix among them.

The log itself still judges the time after the backup by the backup's rules, until a later change is applied again (restore-rules). The backup does not hold that change. A sink with `only` has not written
the earlier `met`, and so writes the `broken` that the older rules give.
