# A source's lateness counted as the verdicts' delay

Found by a model that tested the clients.

**How it showed.** Three healthy sources had a lateness of 1, 1 and 10 s. The estimated delay was 9.26 s, and `ObligoVerdictsLate` fired.

**Cause.** Prometheus's rule and the console both took an epoch to end when the median node ended it.

**Fix.** They take no earlier time than the slowest source's. A source that seals many epochs at once is also timed by the first of them, and not the last. That part was found by reading, and has no test.

**Test.** `LookTest.aSourcesLatenessIsNoDelay`, and the case of that name in `ops/prometheus-rules.test.yml`.

**Cost.** The figure misses a delay of rules that do not read the slowest source, if it is shorter than that source's extra lateness.

**Still open (K60).** `LookTest.aLateRuleThatDoesNotReadThatSourceIsADelay` shows that cost. A hub reports one figure for all its rules, so no reader of it can tell the two cases apart. It would have to report one for each set of sources that rules read, to the console and to Prometheus. That was not built.
