# U6: `find` said "no verdict" of an instance that had one

**Still open.** `find` says `unknown` of an open instance once the log has dropped old verdicts. It says so of a met one too, if its epoch's verdicts are spread over gigabytes of the log, as deadlines of days can cause. A way round: `explain` the instance. See also [An index of the verdict log](../an-index-of-the-log.md#what-remains).

Found by the review of `79f4c43`.

**How it showed.** It was read in the code. The console called such an instance open.

**Cause.** The log has no index, so the search stops after ten million verdicts or two seconds, which include its wait behind other inquiries. Old verdicts may also have been dropped.
In each case, not having found a verdict was reported as there being none.

**Fix.** The search knows whether it has read every verdict ever logged. Only then does `find` say "no verdict". Otherwise it asks for the instance's explanation, which works out
from the journals when the instance was decided, and searches the log there. It says `unknown` only if that finds nothing either, or once it has taken ten seconds.

**Tests.** `LogSearchTest.onlyASearchOfTheWholeLogSaysThatAnInstanceHasNoVerdict`, and `aVerdictThatWasLoggedLongAfterItsEventIsFound`, which was expected to fail.
`FindLateVerdictTest` has the HTTP call between the two searches, with a stub for the log. On a real cluster with 15 million, the first search said `unknown` and `find` said `met`.

**Cost.** In a long log, an instance that is really open is `unknown` too, and `find` can take ten seconds to say so. Meanwhile it has one of the partition's four places for explanations.

**What is left.** A verdict that `explain` does not find stays `unknown`: one whose story the journals no longer have, or one that was logged far from the epoch that decided it. An index by node and epoch
would not bound that search, since a chunk may hold verdicts of any earlier epoch. It would take an entry for each instance.
`LogSearchTest.aVerdictThatWasLoggedLongAfterItWasDecidedIsFound` shows it, and is expected to fail.

[An index](../an-index-of-the-log.md) has since replaced this search.
