# W153: right verdicts had false reasons

Found by a model that compared reasons with the saved events at e2d2d397.

## How it showed

A state that was on was called unknown, an answered request was blamed, and saved events were denied.

## The cause

- The old core takes a state as unknown after a gap, also in epochs that its node has not answered for.
- The instances of an `on epoch` rule share their steps, and each step was named after the first event that ever called for it.
- A stored step is not asked about epochs that cannot matter, and the reason took those as empty.
- An instance from the old core has narrower windows, which the reason took for the rule's own.

## The fix

A reason calls a state unknown only in answered epochs, names only the steps and events of its own instance, and says `from` wherever it knows less than the rule's whole window. Reasons that are already logged stay as they are.

## The test

`TrueReasonsTest` has a case for each.
