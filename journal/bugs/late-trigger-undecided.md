# late-trigger-undecided: instances that the saved events decide were `undecided`

Found by a model that tested the sources' fixes at 23900b49. It came with a94f26a1.

**How it showed.** By arrival, one writer kept sending a line that got status 400, and all 20 instances of another writer's prompt events were `undecided`. By time, a sale that was 4 s old was `undecided` under `s.amount <= 100`, and under a day's deadline whose payment was saved.

**Cause.** Any refusal marked all events of its gap as put off. A batch did not say how late an event was, so `LateTriggers` gave up all its instances.

**Fix.** A refusal whose writer is known marks only the epochs in which that writer posts within `retry`. What a trigger's fields alone decide is decided.

An owner cannot declare an instance in an epoch that it has reported. So any other is declared where its trigger is saved, and both cores count its windows from the trigger's own epoch. Checkpoints and stored rows keep the difference, and `explain` uses it.

**A fault of the first fix.** A model that tested the clients found a late sale `broken` by a limit that was lowered after it happened. A rule now judges a late trigger only if it was in force then.

**A change of other rules** since the trigger happened also made it `undecided`. Now it is enough that its own rule has been in force, unchanged. `aChangeOfOtherRulesLeavesItsInstancesAlone` shows that on both cores, with a failover.

**Test.** `CoverageTest.byArrivalARefusalPutsOffOnlyItsOwnWritersEvents`, `LateTriggersTest`, and the random cases of `LateMatchesTest`. `itsWindowsCountFromItsOwnEpochAcrossFailovers` replaces `aLongDeadlineIsMetByASavedPayment`, whose batch did not say when the sale happened.

**Cost.** Version 12 of checkpoints and 4 of the state store. By arrival, other writers' events in a marked epoch count as late too.

## A rule that was removed gave no verdict

Nor did one whose trigger had changed. The log names an instance by its saved epoch, and by its rule's number in that epoch's version. These ways were weighed, and only the last was built.

| way | trouble |
| --- | --- |
| Keep removed rules in each later version, with triggers that only late events pass | It would judge them in full. But an event can be any amount late, so removing a rule would never free its memory, its feeds or the journals |
| Name the instance by its own epoch | Its index would be that of another event, and `find` and `explain` could not lead to it |
| Put it into the pending set under a number beyond its version's rules | The codecs, the priors and every path of the owner index their tables by that number |
| Log it beside the pending set, in the record that declares its event | kept |

A version's `ruleNames` are its own rules, and then the removed ones. Subscribers get that list as before, so released clients can name such a verdict. `FormerRules` finds the rules that the event triggered when it happened, and decides each by the trigger's fields or gives `undecided`. A changed rule is decided by its old form in the same way.
A slice ends after 16,384 such verdicts. The log takes one only with its event's declaration, so there is exactly one. This is version 11 of the verdict records, in which a record without them has the same bytes as before.

Reading this code showed another fault. Changes with over 65,536 entries were cut into several records, and an epoch's first verdicts could follow its declaration in a later one. A successor that found only the first would have judged a late trigger by a rule that was not its own. They now stay together.

**Tests.** `FormerRulesTest` in the simulator, with failovers. `LateAfterAChangeTest` on a real cluster, through `verdicts`, `failures`, `find` and `explain`. `FuzzTest` and `GoldenRecordsTest` for the records.

## Two kinds of `undecided` that were needless

- **A match that could only confirm the verdict.** A late event that crosses the start of a plain window can only have added a match, and one that crosses its end can only have taken one away. If the formula is monotone in that atom and this spoke against the verdict, the sorted events give the same one. That now holds for counts with `<`, `<=`, `>` or `>=` too, so a limit that is exceeded anyway is `broken`. `LateMatchesTest.aVerdictStandsIfTheLateEventsOwnEpochCouldOnlyConfirmIt`.
- **`before` and `after` the trigger.** Only the events of its own epoch and node have an unknown order, so `OwnEpochs` looks whether any of them may match. A trigger is also never `before` itself, which decides the usual rule against duplicates. `LateOrderTest`.

No verdict differed from that of the sorted events in 600 seeds of the random cases, for 3,750 keys under 12 formulas, or for 3,000 keys under 7 about order. With 20,000 late events, which overfill a monitor's list, 84% of the instances of six formulas were `undecided`.

## What the saved events do not decide

Each case has two runs that save the same batches, and whose sorted records give opposite verdicts. So only `undecided` is right in both.

- **Order within its own epoch.** A batch has its events in order, and says of a late one only in which epoch it happened. Take a capture at 50 ms into an epoch, and a late refund at 40 ms or at 60. `capture(before r)` is false in one run and true in the other. A batch that kept every event's time would decide it, at a cost in bytes for all events.
- **A range of times.** By arrival a batch says only between which epochs a late event happened. If the verdict differs between two of them, put the event in one for the first run and in the other for the second. That includes a rule that began or ended in the range.
- **Deleted epochs.** Let the two runs differ only in an event that has been trimmed.

## Events that cross a window's end

Such an instance is now [judged again with the event in its own epoch](../moving-late-matches.md). That includes a trigger which its rule counts.

## A rule that was added since

It gave `undecided` for a late event from before it, where there should be no instance. So did a rule whose old trigger the event did not pass. The log works out an epoch's instances from its version's triggers, so the owner cannot leave one out. It now **retracts** it in the record that declares it, and the log gives out nothing. That is a failure with a reserved reason, in version 12 of the verdict records. `FormerRulesTest.whateverBecameOfTheRule` and `LateAfterAChangeTest` show it.

`find` listed only the rules of the saving epoch, and of an exact time. It now goes by the whole range of times. If the node does not answer, it looks in the log for a verdict of any earlier form.

## Three more kinds that were needless

No trace says which are commonest. These were chosen since a short delay is enough for the first and the third, and the second is the usual form of a limit.

| case | fix |
| --- | --- |
| A stored instance of `until`, `since` or nested windows. Its answers name only the epochs with a match, and it cannot ask again for counts | The event joins its own epoch, and the one in which it is saved becomes unknown. Three-valued logic then says whether that matters |
| A `sum` of a field that is `>= 0`, a `min`, `max` or `distinct`, or a count with a computed limit | One that alone is compared with `<`, `<=`, `>` or `>=` is monotone, as a count is. So a limit that holds with an event too many still holds |
| A late step was doubted wherever its window might have begun or ended, for any epoch of the bound event | An atom that names a field of the bound event is unknown for a stand-in. So only the windows of the matches that are really bound count |

In 40 seeds of `RelocationTest`, a third of the events are late, and half of the seeds use the store. Of 56,000 instances, 11,729 were `undecided` before, and 9,542 after. No `met` or `broken` differed from that of the sorted events.

| formulas | instances | `undecided` before | after |
| --- | --- | --- | --- |
| five with `until`, `since` or nested windows, stored | 5,000 | 1,674 | 383 |
| `min`, `max` and `distinct` | 6,000 | 1,172 | 735 |
| seven whose steps name a field of their match | 14,000 | 6,605 | 6,243 |

The third fix at first changed nothing in these cases. It read the facts only of rules that ask for each step apart, and these share one lookup. It still gains little here, since most of those instances also have a late *bound* event, which cannot be moved.

## What is open

These are still `undecided`, though the saved events decide them. No proof is claimed.

- **Its rule has been changed or removed**, and the trigger's fields alone do not decide the old form. `LateTriggersTest.aRuleThatWasRemovedMeanwhileStillReadsOtherEvents` is expected to fail.
- **A late event has crossed an end of a window, may have changed the verdict, and [cannot be moved](../moving-late-matches.md#what-cannot-be-moved).**
- **The rule has a match in its own epoch and node**, but either order would give the same verdict.
- **By arrival**, though every time in the range would give the same verdict.
- **Its states' past is released**, though the journal still has those epochs. Monitors could release them `max_lateness` later, at the cost of keeping that much more.

A second model weighed these again, [mended sums](k35-a-late-event-could-not-leave-a-sum.md), and built nothing for the triggers.

| way | trouble |
| --- | --- |
| Judge a doubted instance again from the journals | Its owner has only its own. To read the others' is a second way to ask, beside the obligations, and needs the old form of the rule at each settler |
| Judge a range of times once for each of its epochs | An instance has one first epoch, in the heap, in checkpoints and in the store. By arrival a range may have hundreds |
| Judge it once, with the window that all those epochs share | That proves only what one match proves, and each such window is another plan |

`LateTriggersTest.aRangeOfTimesThatAllGiveOneVerdictGivesThat` is the marked test of a range.
