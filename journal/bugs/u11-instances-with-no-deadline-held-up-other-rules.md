# U11: instances with no deadline held up their node's other rules

**Fixed.** The last case was one epoch with so many such instances that their few bytes each used up their room, which held up all later ones. [A part of an epoch can now be stored](../storing-a-part-of-an-epoch.md): `SlicedEpochTest.aPostponedEpochDoesNotWaitForAnEarlierOneThatHasTooManyOpen`. What follows is the history.

Found in the simulator.

**How it showed.** A rule with no deadline filled a node's room for instances. Its ledger insisted and was let in, and those events were saved and never judged, by any rule.

**Cause.** An owner starts no epoch while its room is full, and counts on later epochs to free it. None need ever end such instances.

**Fix.** Once the room has been full for 2 s, the groups whose open instances all have no deadline leave memory, oldest first. `LastingGroups` brings them back in turns, in up to half of the room, and each turn asks
about what has happened meanwhile. A turn lasts 10 s, since no watermark is due that would say when a group has been answered.
It is prolonged if the group had to ask again, or a settler is still reading its journal for it. With turns of 2 s, seed 512 of `starved` never got one verdict.
News that keeps coming prolongs it too, for up to two minutes, and none begins that would not fit beside the other groups. Without those two, seed 946 had the same groups evict each other for ever. Ingest counted the node as full until none waited. Since [H65](h65-open-holds-fill-a-node.md) it does not, and turns begin at once.

The same happened if their obligations filled a peer first, whose word then stopped the owner for good. `RoomAtPeers` now lowers the room in which they take turns for as long as a peer stays full.
`BackpressureTest.norDoTheyIfItIsAPeerThatTheyFill` shows that.
A peer that another rule had filled lowered that room too, and it grew back so slowly that the owner's ledger was refused for 44 s more, with its own heap nearly empty. It now doubles every 2 s once all peers have had room for 10 s,
which makes that 14 s: `turnsEndSoonAfterAPeerThatAnotherRuleFilledHasRoomAgain`.

**Tests.** `BackpressureTest.instancesThatNeverEndDoNotHoldUpTheirNodesOtherRules`, and the cases after it.

**Cost.** An instance that is out of memory gets its verdict in its next turn: within 200 s if they are five times the room and little happens that they read. Before, the oldest were on time and the rest had none.
Each turn has settlers read their journals from the instance's epoch, so those are not trimmed meanwhile. No format changed.

**Turns grew ever slower.** A turn fetched all the matches since its instance began, so if an atom matched often, ever fewer groups fitted, and its news prolonged each turn to two minutes.
With a heap of 1 MiB and five matches a second, 74 of 100 decidable instances had their verdict after 200 s, and in a like run one had none after 2,000 s. Now `KeptResiduals` holds a group's residuals while it is out of memory,
so a turn asks only about what came since the last, and news does not prolong a turn whose progress is kept. All 100 then take 56 s if they become decidable after 50 s, and 120 to 200 s after 500 or 1,500 s.
`BackpressureTest.instancesThatReadABusyAtomGetTheirTurnsInTime` fails without this. The residuals may take an eighth of the room, at 4 bytes for each group where neighbours are alike.
A group that finds no room there, or whose rule keeps reading the whole past, is as slow as before.

**Their few bytes filled the pending set.** An open instance takes about ten bytes at its owner and in the log, and only its verdict frees those. A ledger that insisted for long enough filled that room, and no rule of its node was judged any more.
To refuse it for good is no answer: the events that would end the instances, and those that other nodes wait for, come in the same batches or behind them. Now the owner [postpones](../mechanisms/verdict-records.md#postponed-instances)
the instances with no deadline while that room is short, and declares them from its journal once it is not. `BackpressureTest.norDoTheyHoweverLongTheirLedgerInsists` fails without this.
`PostponementTest` adds a small log, restarts, a close and an abandoned rule, and `ExactlyOnceTest` sends such records through lost packets, new leases and snapshots.

That costs capacity: instances with no deadline used to be judged until the room was full, and now wait from about half of the node's, or once an eighth of the log's is left.
A record and a pending set say what is postponed, which changed `verdict-records`.

**Two faults of that fix.** At first an owner judged the log's room by its own window, which is narrow where many nodes share a partition. Of 50 nodes, one began to postpone with six sevenths of the log's room free,
and its later instances then got no verdict, where before they were on time. Now each acknowledgement says whether the log is short, and windows leave some room over for the time that this word takes.
And the log says so only in answer to a record, so a node whose ledger was silent or closed never learnt that another had made room, and its postponed instances waited for good. It now asks twice a second.
`PostponementTest.noneIsPostponedWhileMostOfTheLogsRoomIsFree` and `aNodeWithNothingToReportLearnsThatAnotherHasMadeRoom` fail without these. A window is up to half as wide when the log is nearly full.

**A third: one distant deadline held them all up.** Postponed epochs are resumed in order, and each waited until its instances with a deadline were decided, since an epoch's entries had to be in the order of their events.
So one distant deadline, or one wait for a silent ledger, held up all later postponed instances though there was room, and even if their rule was abandoned.
Now they join the pending epoch as further entries, as a slice does. Only two places relied on that order: a compacted epoch may now step back, and a checkpoint's group finds its entry by its rules as well as its event.
`oneThatIsMetGetsItsVerdictThoughItsEpochHasAnInstanceWithADistantDeadline`, `theyCanBeAbandonedThoughTheirEpochsWaitForASilentLedger` and `successorsKeepBothEntriesOfAnEventApart` fail without this.
The cost is that of a slice: the epoch's groups that are partly decided are opened anew, and ask again. That is done at once, since among the unopened they were 2 s late beside a silent node. The bytes of earlier samples mean what they did.

**A fourth: many distant deadlines did so too.** An epoch was resumed only if a whole slice fitted beside its open instances, and those with a deadline could fill that room by themselves.
Now a slice is as large as there is room for, and resumed ones have an eighth more room. `SlicedEpochTest.thoseThatArePostponedDoNotWaitForTheirEpochsInstancesWithADeadline` fails without this.
It costs up to 1.6% more of the heap while a slice is added. A successor with a smaller heap than that which declared the epoch may still have to wait for those deadlines.

`status` said of a monitor that postpones that it "cannot work". That line now says "needs attention", whatever the reason.

**What is left.** A postponed instance gets no verdict until earlier ones are decided or abandoned, even if its own events prove one. `PostponementTest.oneThatIsMetGetsItsVerdictThoughTheEarlierOnesStayOpen` shows that, and is expected to fail.
To give exactly one verdict, the log must know which instances are open, and that can be any subset of them. So no bounded heap will do. A cure must keep pending sets on disk: see below.
Epochs are still resumed in order, so one with too many of them open for another slice holds up the later ones. `SlicedEpochTest.aPostponedEpochDoesNotWaitForAnEarlierOneThatHasTooManyOpen` shows that, and is expected to fail.

The log knows nothing of a postponed instance. So if a local journal is lost and its ledger declares a gap, those of the lost events get no verdict, where open ones get `undecided`.
The fault check's `loss-gap` reports that under `no-verdict-missing`, in a build that is forced to postpone. `thoseWhoseEventsAreLostWithALocalJournalEndUndecided` shows it, and is expected to fail.

One cure was tried: not to postpone if the journal is local. The test still failed, and more verdicts were missing. An owner with a full pending set declares nothing, so the lost epochs then take the instances of all its rules with them.
These are the verdicts that came in that test, of 18,000 for each rule:

| small heap | postponing | no deadline | with a deadline |
| --- | --- | --- | --- |
| the log's, or both | yes | 3,840 | 18,000 |
| | no | 4,360 | 4,360 |
| the node's | yes | 6,000 | 17,980 |
| | no | 8,300 | 8,300 |

So postponing stays. It loses only those instances that would have fitted in the room which it keeps for the other rules.
No cure within the log's heap can be whole: a verdict names its instance, the lost ones can be any subset of the events, and their number has no bound.
A bare list of them would only move the limit, and not far, since a compacted entry takes just 4 or 5 bytes. To refuse the ledger instead can stop the cluster with no fault at all, as said above.
What remains is to keep that list on the log's disks.

**That was built as a prototype, and left out.** The default core moved lasting instances to the new core's [shelf](../mechanisms/verdict-records.md#the-shelf) once they had borrowed a quarter of the room, or the log was short.
It gave them turns a page at a time, with their triggers from the journal. Nothing was then postponed. These are the 18,000 instances of the tests above, in virtual time:

| 512 KiB at | verdicts after the journal was lost | one that is met alone took | all, met at once, took |
| --- | --- | --- | --- |
| the node | 18,000 | 220 s | under 10 s |
| the log | 18,000 | under 10 s | under 10 s |
| both | 17,980, as for the rule with a deadline | 1,790 s | under 10 s |

So this is the way to a cure. But the prototype was not safe to keep:

- Instances that a checkpoint holds cannot be shelved, since the journal has dropped their events. It stepped over them, which the new core never does, and a switch of cores from such a shelf was not tried.
- It gave verdicts without the check for late events that the pending set makes, so it could give one that rests on a late event.
- It kept no residuals, so each turn read the settler's journal from the instance's epoch.
- Nothing limited the shelf, while no journal is trimmed beyond its oldest instance. A full heap would become a full disk.
- 15 cases of `PostponementTest` no longer reached postponement, which stored clusters can still be in.

**A peer that they filled made all their node's rules 7 s late.** `RoomAtPeers` began only once the peer had been full for 2 s, and then shrank the turns by an eighth every 2 s. Now it begins when the peer says that it is tight, turns that no longer fit are cut short,
and their obligations are cancelled at once. `theOtherRulesKeepUpThoughAPeerIsFilled` failed before this. On real processes, 1.8 million sales that are never refunded then caused no refusal in 180 s, and the other rules were at most 1.1 s late.

**Since lasting instances are stored at once in a shortage,** the two cases of `PostponementTest` above pass, because their instances are stored before any is postponed. One epoch with too many can still be postponed, as `SlicedEpochTest` shows.
