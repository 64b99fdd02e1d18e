# H119: the row of a decided instance failed its monitor at every start

Found by a model that tested stored instances at e2d2d397.

## How it showed

After one kill, a rule with two nested steps and `nodes(...)` stopped its node on every replica.

## The cause

A store may hold rows whose verdicts are logged. Their epochs are released, so their new steps have a gap where nobody is asked. That gap was given as a sum over nodes, which a count of nodes refuses. Rules of `on epoch` made the same gap.

## The fix

`Facts.unasked` makes it a gap of every node. Nothing of it is stored, so a store that failed now opens. The row stays until its windows end, and the log drops its second verdict.

## The test

`StoredStepsTest.theRowOfADecidedInstanceThatCountsNodesGoes`.
