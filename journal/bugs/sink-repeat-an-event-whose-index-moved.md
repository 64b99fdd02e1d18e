# sink-repeat: an event whose index moved in a restore gets a second verdict in a sink

It was recorded when restores were built. An epoch that an HTTP source had open at the backup is sealed again with other events, so their indexes move. So do a topic's, if its second reading has other late events, or other declared types.

## Both verdicts have a trigger: fixed

**Fix.** `EqualTriggers` pairs each verdict of the restored log with one that the topic has for the same rule, node, epoch and trigger. Each of the topic's stands for only one. The pairs are saved in `TOPIC.history`, in the transaction of the cursor.

This was rejected before, since the topic's verdict may be that of an equal event which the restore lost. But then the topic still has as many verdicts with that trigger and epoch as the log, and nothing else tells such events apart. The sink already made that choice when their indexes were equal.

**Test.** `InstancesTest.anEventWhoseIndexHasMovedGetsNoSecondVerdict`, and `SinkHistoryTest.aVerdictStandsForOnlyOneMovedEventThoughTheSinkRestarts`. A row of `aVerdictIsLeftOutOnlyIfItsEventHadOne` had expected the repeat.

**Cost.** One more entry in `TOPIC.history` for each alarm that is left out.

## One of them is `met`, or the event has another epoch: fixed

No sink could mend that alone, [as is shown below](#what-no-sink-can-tell). A `met` verdict had no trigger, and a late event's verdict did not say when it had happened.

**What was tried first.** In an epoch that was sealed again, each `met` of the topic was made to stand for one verdict with no equal trigger. The marked test then passed, and three other cases of `InstancesTest` failed, since the sink left out an alarm that may be another event's. It was taken back, because a lost alarm is worse than a repeated verdict.

These ways to give the sink a lasting name were weighed by reasoning, and only the last was built:

| option | why or why not |
| --- | --- |
| Log an offset, or a place in the journal, with each instance | It must pass through the journal, the pending set, the store, the shelf and the stream. A record that a writer posts again has another place |
| The sink asks the node for an epoch's names | The sink stops while a node is away, and the journal may have been trimmed before a long deadline |
| The second reading replays the first, by its [bookmarks](../bookmarks.md) | Those after the backup are lost with the log. Events that could now be on time would be late again, and HTTP is not helped |
| Pair equal triggers across epochs | An equal event of another epoch that was still open could lose its alarm |
| **The name is the trigger and its own epoch** | Every path of an owner has both when it decides, and alarms already carry the first. The sink already pairs by them |

**Fix.** If a sink writes `met`, a node with a source logs such verdicts as it logs failures, with the trigger and no reason. All evidence says how late its trigger came, which a verdict shows as `own_epoch`. `EqualTriggers` pairs by the own epoch, whichever epoch saved the event. If the restore has also undone or brought added fields, it pairs by the fields that both had from the start.

`FailureCodec` puts both into the reason's words, whose probabilities are learnt, so other verdicts take the same bits as before. A block has the delay in spare bits of its flags, which released clients ignore.

**A wrong guess.** This page had said that every source would have to pay for a name. Only a cluster with such a sink does, and that already sends each `met` to Kafka as JSON.

**Cost.** Those verdicts count against the window of failures, and take the evaluator's path. The bytes and the processor time were not measured.

**Tests.** `MetTriggersTest` takes instances through each path. `InstancesTest` has moved, late and widened events. Its marked test gave the sink a `met` with no trigger, which is the case below; it now gives what the log does, and demands as well that another event at that index keeps its alarm.

**On real processes.** An HTTP source and a topic took 200 sales a second each, out of order and a few late. A backup was made, a node killed, the backup restored, and the connector killed. 120 events got another index. Each of the 13,080 sales had one verdict in the topic. The late ones fell into the same epochs again, so that run does not show their case.

## What no sink can tell

Suppose that the topic has `met` at index 1 with no trigger, and the restored log has `undecided` at index 0 with the trigger x.
Either x was that met event, and this is a repeat. Or the met event was lost with the restore, and x was still open.
The topic and the restored cluster are the same in both cases, so a sink that never repeats would sometimes lose an alarm.

Such a verdict was logged after the backup, by an earlier release or while the cluster had no such sink. No later design can add to it. So K5 assumes that the backup was made at format level 10 or later, with the sink in place.
The same holds for an `undecided` whose trigger was lost with its disks.

Where that fails, the sink goes by the index. Each verdict that it cannot place gets the header `obligo.may-repeat`: those of a topic's node, of a late event and of an epoch that was sealed again, up to the last epoch of which the topic has such a verdict. `SinkHistoryTest.aVerdictWhoseEventMayHaveBeenMetAtAnotherIndexSaysSo` checks that.

Two events with the same declared fields and own epoch are one name. If the restore lost the one that had its verdict, the other's is left out. The topic then still has as many verdicts of that name as the log.

A restore `--without-later-rules` judges the time after the backup by the backup's rules. A sink with `only` has not written the earlier `met`, and so writes the `broken` that those give.

**Checked by a model that did not write it.** The proof holds, and `InstancesTest` is as strict as before but for the input that the proof excludes. The assumption was too weak: a sink that is taken out after the backup, and put back, also writes `met` verdicts that were logged with no trigger. It now says that the sink has not been changed since.
