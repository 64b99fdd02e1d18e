# U6: `find` said "no verdict" of an instance that had one

**How it showed.** It was read in the code. The console called such an instance open.

**Cause.** The log has no index, so the search stops after ten million verdicts or two seconds, which include its wait behind other inquiries. Old verdicts may also have been dropped.
In each case, not having found a verdict was reported as there being none.

**Fix.** The search knows whether it has read every verdict ever logged. Only then does `find` say "no verdict". Otherwise it says `unknown`, and points to `explain`, which looks where the instance was decided.

**Test.** `LogSearchTest.onlyASearchOfTheWholeLogSaysThatAnInstanceHasNoVerdict`.

**Cost.** In a long log, an instance that is really open is `unknown` too.

**What is left.** `find` still does not find a verdict that lies outside its search. `LogSearchTest.aVerdictThatWasLoggedLongAfterItsEventIsFound` shows it, and is expected to fail.
A verdict may be logged any time after its event, so a bounded search needs an index of the archive by node and epoch, which is a new stored format. That has not been tried.
