# H59: a hub without the past stopped its partition of the log

Found by a tester of the operator's tools, on real processes.

**How it showed.** A disk had been full and the log was put back, as in H44, but the old instances were of a rule of `on epoch`. The hub's error advised abandoning that rule.
Yet `rules apply --abandon` gave up time after time, and the verdicts of all other rules stopped or trickled.

**Cause.** A hub that found an instance's past gone ended its whole monitor, as a node does. That monitor also serves the partition, and a change of rules needs every partition.
Each new monitor lived only until it asked about the past again, so the change got through only by luck.

**Fix.** The hub closes just the groups of instances that read the missing epochs, and gives them no verdict. It goes on with the log, the routing and its other instances.
A version that abandons their rule opens them again, and they end as `undecided`. Until then `status` shows the same error, which now names the rules.

`alert` used to notice the monitor that did not answer. So that it still reports this, a partition in the status and the overview has a new field, `stopped`, which raises `ObligoLogStalled`.

**Tests.** `RestoreTest.aHubWithoutThePastKeepsItsLogRunningSoThatTheRuleCanBeAbandoned`, for `on epoch` and `on start` at two partitions.
`MonitorThreadTest.rulesWithoutThePastShowUntilTheyAreAbandoned` and `StallsTest.aHubThatAnswersIsStalledIfSomeOfItsWorkHasStopped` show that the operator is told.
In all other simulations such a hub still counts as a failure.

**Cost.** The waiting instances hold back the journals' trimming until they are abandoned, as those of a stopped hub did. A block of epochs waits as a whole, though only its first instances may lack their past.
`ObligoLogStalled` now also fires for a hub that has no room in the log, or waits for other partitions.
