# late-trigger-undecided: instances that the saved events decide were `undecided`

**Fixed, but for rules that need a window.** Found by a model that tested the sources' fixes at 23900b49. It came with a94f26a1.

**How it showed.** By arrival, one writer kept sending a line that got status 400, and all 20 instances of another writer's prompt events were `undecided`. By time, a sale of 999 that was 4 s old was `undecided` under `s.amount <= 100`.

**Cause.** Any refusal marked all events of its gap as put off. `LateTriggers.giveUp` looked at no formula.

**Fix.** A refusal whose writer is known still makes a gap, but marks only the epochs in which that writer posts within `retry`. `LateTriggers` judges the formula in three values, with all that reads an epoch unknown, and gives up only if the result is unknown.

**Cost.** Other writers' events in a marked epoch are still late, since a batch can mark only its first events. After a failover, so are all in the rest of the gap.

**Test.** `CoverageTest.byArrivalARefusalPutsOffOnlyItsOwnWritersEvents` and `LateTriggersTest.whatItsFieldsAloneDecideIsDecided`. The random cases of `LateTriggersTest` had wanted `undecided` of every late trigger. Where the fields decide, they now want the verdict that the core gives a prompt event.

## What is open

A late trigger with a day's deadline is `undecided` though its payment is saved. A batch says which events are late, but not by how much, and an owner cannot declare an instance in an epoch that it has reported.

`LateTriggersTest.aLongDeadlineIsMetByASavedPayment` is expected to fail.
