# Long-lived instances were late after a hub's leader changed

Found by the [fault check](../checking-sums-sources-and-growth.md).

**How it showed.** Under the new core, verdicts of instances with distant deadlines were 5 to 7 s late after each change of a hub's leader. Promise D6 allows 5 s.

**Cause.** Owners asked the new hub again over 35 turns, or seven seconds, so as to [keep the worst second's bytes](../when-nodes-write.md) below twice the usual.

**Fix.** They ask over ten turns.

**Test.** `FailoverTest.openInstancesAreJudgedSoonAfterTheirHubFailsOver`.

**Cost.** The same bytes come in two seconds. `RecoveryTest` still has less than twice the usual in the worst second. `ads` had 2.01 times with 25 turns, so it will have more.
