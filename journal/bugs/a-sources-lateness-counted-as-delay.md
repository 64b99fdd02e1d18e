# A source's lateness counted as the verdicts' delay

Found by a model that tested the clients.

**How it showed.** Three healthy sources had a lateness of 1, 1 and 10 s. The estimated delay was 9.26 s, and `ObligoVerdictsLate` fired.

**Cause.** Prometheus's rule and the console both took an epoch to end when the median node ended it.

**Fix.** They take no earlier time than the slowest source's. A source that seals many epochs at once is also timed by the first of them, and not the last. That part was found by reading, and has no test.

**Test.** `LookTest.aSourcesLatenessIsNoDelay`, and the case of that name in `ops/prometheus-rules.test.yml`.

## K60: the slowest source hid the delay of other rules

That fix had a cost: the figure missed a delay of rules that do not read the slowest source, if it was shorter than that source's extra lateness. A hub reported one figure for all its rules, so no reader could tell the two cases apart.

| option | outcome |
| --- | --- |
| a second figure, for rules that read no source | not built: it does nothing where every node has a source |
| a figure for each set of sources that rules read | not built: Prometheus would need a series for each set and each of its members |
| time a verdict by the one source with the longest stated lateness that it reads | not built: another may be later in fact, which would raise a false alert |
| **a figure for each stated lateness** | chosen, as `Tiers` |

A verdict is also timed in the tier of the latest source that its instance may read. Each tier is judged by the earlier formula, over the nodes up to that lateness, and the estimate is the worst of all. A cluster with no sources has no more series than before.

On real processes, once each, sources had a lateness of 1 and 10 s, and a rule read only the first. After the log had been paused for 3 s, the console gave 0 ms before and 3,721 now. While all was well, it gave 0 and 316.

**Tests.** `LookTest.aLateRuleThatDoesNotReadThatSourceIsADelay`, `TiersTest`, `MetricsTest`, and a case in `ops/prometheus-rules.test.yml`.

**Cost.** With sources, the thread that counts verdicts makes a few more look-ups for each that it times. That was not measured. Each node has a series for each lower tier that may read it.

**Still open (K60-rest).** A rule of `on epoch`, or one whose event names the node to ask, counts as reading every source. And a source that is far later than it states, as an exact one can be, hides the delays of its tier and those above. `TiersTest.oneWhoseEventNames…` shows the first.
