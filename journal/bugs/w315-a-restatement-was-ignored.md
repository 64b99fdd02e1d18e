# W315: a restatement just after a gap was ignored

**Fixed.** A model found it at 67d68aa7.

**How it showed.** A service that restated as soon as it had restarted stayed unknown for as long as it ran. At a first start, the order of two writers' first posts decided whether a restatement counted.

**Cause.** The restatement lay in the epoch in which the gap ended, and a gap's epoch makes states unknown. Only the first start had an exception, which was decided as each post came.

**Fix.** The seal decides, for every kind of loss that has a time: an epoch that is a gap keeps its states if it restates at or after the end of all its losses. That replaces the exception. An exact writer's gap is saved to the nanosecond, so a restatement may have the very time of its `until`. The Python writer ends a post that declares a gap with the first write after the loss.

**What is left.** A bad record, or a late change of a state, still undoes a restatement in its own epoch. An entry does not say where in the epoch a bad record lay.

**Cost.** The journal's format has version 13.

**Tests.** `ExactWritersTest.aRestatementCountsInTheEpochInWhichAGapEndsUnlessItIsBeforeThatEnd` and the two after it; `PythonWritersTest.aGapEndsWithTheFirstWriteAfterTheLoss`.
