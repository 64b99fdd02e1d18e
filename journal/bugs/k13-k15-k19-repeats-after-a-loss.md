# K13, K15 and K19: repeats after a lost site or a restore

These were recorded as limits of earlier fixes. A model looked at each again at 67d68aa7.

## K13: a post by arrival that a release before 0.3.0 saved twice

**It is open.** [The proof](read-again-counts-twice.md#why-no-later-release-can-count-it-rightly) rules out `met` and `broken`, and leaves `undecided`. That would take a late event with no fields that doubts only counts and sums, from the loss to the upgrade. Three things spoke against it:

- A late event with no fields now stands for any event, under every rule. A second kind changes the journal, the frames and the stored lists.
- It would be added at the next upgrade, when 0.3.0 has already judged by those posts. It could help only instances that are still open.
- Until their windows have passed the loss, every count at that node whose verdict one event could change would be `undecided`, though few posts were repeats, or none.

**An attempt, which failed.** [The monitors' half](k13-a-span-of-possible-repeats.patch) was then built, with the doubt narrowed to the minute after the loss. The source's half was not. The loss ends in epoch 74, the upgrade is in epoch 700, and the rule allows one capture in 800 epochs.

| the captures | right | a rule that looks back | one that looks ahead |
| --- | --- | --- | --- |
| in 30, and its repeat in 74 | `undecided` | `undecided` | `broken`, before the upgrade |
| two true ones, in 710 and 720 | `broken` | `undecided` | `undecided` |

So it mends one false alarm, comes too late for the other, and silences true alarms of a healthy source for a whole window. A count that is doubted does not say in which epochs its matches lie.

**A second attempt, which failed too.** The patch now also tells the doubt in which epochs an instance's facts have matches (`Relocation.basisOf`). The two true captures are then `broken` for the rule that looks ahead, so two of the four cases are right. For the one that looks back they are still `undecided`; why was not traced. To ask again, as a [moved](../moving-late-matches.md) instance does, was not built.
It could not mend the repeat under a rule that looks ahead. That count is exceeded at the moment of the repeat, so the earlier release has given its `broken` before any later one runs.

The marked test is `RelocationTest.norIfAnEarlierReleaseSavedItAsOnTime` (`K13`). It asks for `undecided`, since what is stored is the same as for two true events.

## K15: a straggler that is read again with no bookmark

The [limit](../bookmarks.md) was that it counts twice. No count or sum does so: the second reading saves it as a late event from before the loss, and those are [marked as possible repeats](read-again-counts-twice.md#fix). `SecondReadingTest.aStragglerThatNoBookmarkCoversIsMarkedAsAPossibleRepeat` shows that.

**What is open** is that it can trigger a second instance, in the epoch that saves it. If its partition of the log was lost too, the first verdict is gone from the log, though subscribers may have had it. The bookmark was the only record of whether the message had been read. To pass it over would lose one that had not, which is worse. The marked test is `SecondReadingTest.norIsItSavedAgain` (`no-bookmark`).

**No second reading can mend it.** The lost journal sealed its last judged epoch either before it read the straggler or after. Only that journal and that partition knew which, so all that is left is the same in both runs. The marked test and `aLateMessageBeyondWhatMustHaveBeenReadIsSaved` are those two runs, and demand opposite things of a straggler. Two ways to make the first reading unambiguous [were built, and failed](a-lost-site-passed-over-unread-messages.md#a-straggler-then-counted-twice).
A third copy of the bookmark, in the control log, would only move the case to the loss of three replica sets, and each straggler's seal would wait for it. It is not built. Both verdicts are true, and the log has only one of them.

**An attempt in the engine, which failed.** `accept-loss` gives up the verdicts below its cut, so [the patch](k15-no-instance-below-the-cut.patch) retracts each instance of a possible repeat whose own epoch lies below it. The event is still saved, and still counts for other instances. It needs no new format. `StragglerAfterALossTest` runs both cases through a lost partition:

| the late sale | right | today | with the patch |
| --- | --- | --- | --- |
| was judged, and `met` | no more verdicts | `met` again | none |
| was never read, and is unpaid | `broken` | `broken` | **none** |

The owner gets the same mark and cut in both, so it must repeat a true verdict or lose an alarm. The second case takes only a producer that sends its backlog after the loss. The first also needs the lost journal to have read beyond the cut and the lateness before an earlier seal. So the patch was not taken.

## K19: a sink takes two equal events for one

After a restore, the topic has the verdict of an event that is lost, and the log has one of an event with the same declared fields and epoch. The sink leaves that one out. **It is open.** [The sink sees the same](sink-repeat-an-event-whose-index-moved.md#what-no-sink-can-tell) when one event has merely moved to another index, which is far commoner. To write it with `obligo.may-repeat` would repeat the alarm of every moved event. The marked test is `InstancesTest.anEqualEventWhoseTwinWasLostGetsItsOwnVerdict` (`lost-twin`).

**With no `id`, no design can mend it.** After the restore a writer posts a record that equals one whose verdict the topic has. It is the same event, sent again, or its twin. Every process gets the same bytes in both runs, and the topic must get a verdict in only one.
With an `id` that is no declared field, the two do differ at the source. Its digest would have to travel with each trigger through the journal, the pending set, the store and the log. To declare the id as a field does the same.
`CoverageTest.afterARestoreAPostThatIsSentAgainIsSavedLikeAnEqualEventWithAnotherId` shows that the difference ends at the source: both runs save the same event with the same marks. So no change of the sink alone can mend even that case.

**An attempt in the sink, which failed.** Only an HTTP source loses events in a restore, since a topic is read again. So [the patch](k19-write-what-may-be-a-twin.patch) pairs an HTTP source's verdicts only at the same index, and writes the others with `obligo.may-repeat`. The marked test then passed, and six other cases of `InstancesTest` failed. In five, an event that had only moved got a second verdict, and in one of those it was `undecided` after `met`. A twin that gets the lost event's index would still be left out. It was not taken.

**Nothing cheaper has the id.** The restore has taken the lost event from the source, so its id must have reached Kafka before, with its verdict. The sink cannot ask the node for it then: that keeps only a set of digests, with no index of an event, and for about a minute, where a verdict may take a month. For `check` to name the case would be a warning, and to refuse it would refuse the manual's own examples.

**An attempt to carry it, which costs too much.** [The patch](k19-the-id-as-a-field-of-every-event.patch) gives every event the optional field `record_id`, in which a source puts 32 bits of the id's digest. So it travels with no new codec. On real processes, two equal sales with different ids then had different triggers, and `InstancesTest` shows that a sink keeps such verdicts apart. No sink or restore was run with it. One run of each build took 60,002 sales of three numbers, all unpaid:

| bytes in one replica's folder | today | with the patch |
| --- | --- | --- |
| of the journal, for each event | 32.5 | 44.4 |
| of the log, for each verdict | 15.5 | 25.8 |

Each source with an `id` would pay that, three times over, though it has no sink. And the patched build could not open a cluster of today's, whose logged triggers it read by another schema. To give the field only to clusters with a sink, from some version of their rules on, is just what their operator can do by declaring the id. The bytes would be the same, and every consumer would see a field that nobody declared. The gain is a second verdict that equals one in the topic, but for its index. It was not taken.

The other half of K19 is what `--without-later-rules` asks for. The backup's rules give `broken`, and a sink with `only` has written no verdict of that instance before.
