# H118: ending a global rule crashed its hub, or dropped proofs

Found by a model that tested changes of rules at e2d2d397.

## How it showed

`--abandon` of an `on epoch` rule with steps failed the monitor of its hub. By reading, a rule that ended while the log was full also logged proved instances as `undecided`; a test showed that for 3 of 100.

## The cause

An abandoned rule asked nothing more, and so got no slots for the steps that new matches called for. And a full log holds back a verdict that would split a run of open instances, after which the end of the rule took all that were left.

## The fix

An abandoned rule gets the slots, unanswered. The last verdicts of a rule are given in order of their epochs, so none splits a run.

## The test

`StoredStepsTest.aGlobalRuleWithStepsCanBeAbandonedWhileItsEventsCome`, and `GlobalOwnerTest.aRuleThatEndsWhileTheLogIsFullStillGivesWhatIsProved`.
