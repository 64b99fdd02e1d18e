# U6: `find` said "no verdict" of an instance that had one

**Fixed**, in the end by [asking what is open](#asking-what-is-open).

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

## Asking what is open

With the index, `find` still said `unknown` of an open instance once the log had dropped old verdicts. It said so of a met one too, if its epoch's verdicts were spread over gigabytes.

**Fix.** The partition's own pending set and shelf hold every open instance, so `find` asks those first. Of the others, the index finds the failures at once. So if the search for a met verdict runs out of time, an instance that is neither open nor failed is met.

That needs a log which has dropped no verdict of the epoch. No verdict comes before its epoch is declared, so each snapshot notes how far every owner had come, at up to 64 places in the log. That is the format `declared-epochs`.

| other ways | why not |
| --- | --- |
| ask the owner | it may be away, and does not know what the log has taken |
| an entry in the index for each met verdict | it would take more room than the verdict |
| a search that goes on where it stopped | a terabyte would take many minutes |

**Tests.** The two tests of `LogSearchTest` that were expected to fail, `GoldenDeclaredEpochsTest`, and `OpenRulesTest`, on a real cluster.

**Cost.** The look at the pending set holds up the replica's next entry, for as long as it takes to read one epoch.

**What stays `unknown`.** An instance whose verdict retention has deleted, or may have. The log is unsure of that for the oldest few per cent of what it keeps, for epochs from before level 9, and after `accept-loss`. Even there, a verdict that it still has is shown if the search reaches it in time.

**K50.** The known issues went on listing the cases of "What is left" after the index had mended them. Only the last case remains, which `LogSearchTest.aMetVerdictIsFoundThoughOthersOfItsEpochAreDeleted` shows as **K50-rest**. No fix was built for that. To call such an instance met would be a guess, since its failure may have been deleted.
