# A stored step read a state as off before its floor

**Found by** a model, by reading `StepOrder`, and shown on real processes at b7d53136. The late trigger was shown on 0.3.0 too.

**How it showed.** A key was on throughout, no process failed, and its instances were `broken`. Each rule had a long `every` whose body read a state by a field of the bound event.

| case | what it takes |
| --- | --- |
| A rule that starts at once | It is applied with `--start now` while its node has stored instances, and its step looks further back than the earlier rules did. |
| A late trigger | Its event comes late at a source, and a match lies between its own epoch and the one that saved it. |

Both were right with the rule there from the start, or with the trigger on time. With an event in place of the state, they were needlessly `undecided`.

**Cause.** A stored step asks only from its floor. That was the rule's reach before the first epoch that any source still owed, and never before what the node had released. A late trigger has matches before the first, and a rule that starts at once reads before the second. Events before the floor were unknown, but a state was off, as it is before its first value. [The survey of summaries](../where-knowledge-is-summarised.md) had named this place, and found no case.

**Fix.** A state before the floor is unknown too, so a wrong floor can no longer give a false verdict. And the floor is never after what the match that calls for the step reads, and is earlier by a late trigger's delay. If a journal has dropped those epochs, it answers with a gap.

**What is left.** Matches with one key share a step, whose floor the first to come sets. Under a rule that started at once, an earlier match from a slower node can still read before it, and so leave its instance `undecided`. That is open, as `shared-floor`: `StepFloorsTest.andItIsReadIfTheJournalHasIt` is expected to fail. A fix would have to ask again for a step that has its answers, or have every such step ask from its instance's first epoch. Neither was tried.

**Tests.** `StepFloorsTest`, whose other cases all failed before.

**Cost.** One more fact for each stored step that reads a state. That is not measured. No format has changed.
