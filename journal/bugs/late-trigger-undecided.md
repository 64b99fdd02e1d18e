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

## What is open

These are still `undecided`, though a run over the sorted records would decide them:

- **Its own rule has changed since the trigger happened.** If the rule was removed, there is no instance at all. The log names an instance by its saved epoch, and by its rule's number in that epoch's version, so it cannot name a rule that this version lacks. A fix needs a new form of records and verdicts. None was built.
- **The rule tests `before` or `after` the trigger.** Against an event of the trigger's own epoch and node no fix is possible, since a sealed batch keeps no times. Other cases could be decided. No fix was built.
- **The epochs that it reads are trimmed.** What is deleted decides nothing. But for states, and on the default core, any epoch before the last checkpoint counts as trimmed while the journal still has it. Monitors could release epochs `max_lateness` later, at the cost of keeping that much more of their states' past. That was not built.
- **A [late event](late-event.md) has crossed an end of its windows.** That includes the trigger, if the rule counts it. That entry lists the ways that were tried or ruled out.

In `LateTriggersTest`, `itCountsItselfInItsOwnEpoch` and `aRuleThatWasRemovedMeanwhileJudgesIt` are expected to fail.
