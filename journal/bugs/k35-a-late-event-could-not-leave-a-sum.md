# K35 and K38: a late event could not be taken out of a sum

Found by the model that built [the moving of late matches](../moving-late-matches.md), and listed there. **Mended for sums.**

**How it showed.** A sum was `undecided` if a late event was saved in its window and had happened before it. After a lost journal, so was each sum that a [possible repeat](read-again-counts-twice.md) had taken over its limit, though nobody had heard of an original.

**Cause.** Settlers merge the amounts of an epoch, so the owner had no single match to take away.

**Fix.** Where a rule reads nothing but the sum, the owner subtracts the event's amount from its epoch's. A possible repeat then joins its own epoch as one of a count does. An event that stays inside the window, and is no repeat, is left where it is, so that it uses up none of the 1,024 moves.

**The nearest wrong run.** Let 5, 7 and -5 be saved in one epoch, of which the first two came before the window, and the first has [lost its fields](k37-spans-of-late-events.md). Without the 7 the epoch's sum is 0. If its match were dropped for that, the 5 would no longer be doubted, and the verdict would be false. So a match goes only where no amount can be negative.

**Tests.** `RelocationTest.soItIsWithSums`, four cases of `aLimitThatHoldsWithAnEventTooManyHoldsWithoutIt`, and `ReadAgainTest.aSumHasOneThatNobodyHadHeardOfAndNoneTwice` fail without the fix. Two of those four had demanded `undecided`, and now demand the verdict of the sorted events. `amountsThatCancelDoNotHideAnEventThatCannotBeMoved` is the run above.

**Gain.** With a third of the events late, all 5,000 instances of five sums in 20 seeds are decided, and 4,251 were before. In 120 seeds of each random test of `RelocationTest` and `ReadAgainTest`, no verdict differed from that of the sorted events.

**Cost.** A doubted sum goes through its facts once more. Not measured.

**What is left.** A `min`, `max` or `distinct` cannot be undone in this way, since the merged match hides the others. Rules with steps, rules of a hub, and folded instances [move nothing](../moving-late-matches.md#what-cannot-be-moved). `LateMatchesTest` (unmoved-step) and `ReadAgainTest` (possible-repeat) have marked tests.
