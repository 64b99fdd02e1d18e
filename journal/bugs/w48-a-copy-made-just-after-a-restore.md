# W48: a copy that was made just after a restore could not be put back

Found by a tester of the operator's tools, on real processes.

**Gone with [the control log](../one-control-log.md)**, in `3709d5b4`. A log that is put back alone now halts, and the whole cluster must be restored, so the promise that it resumes was withdrawn. `PastLowWatermarks` is deleted, and `RestoreTest.onePartitionAfterANodeOfAnotherHasRestarted` shows the halt. The tests named below were replaced.

As it was last described, it was partly fixed.

**How it showed.** The log was put back while a till was down, and copied again. That second copy was put back at three quarters of the retention, and the till's monitor stopped for good.

**Cause.** The second copy still lacked the till's verdicts. The bank dropped their epochs a retention after they were first let go, though the first restore had made them needed again.

**Fix.** When the low watermark goes back, a node forgets the higher ones that it had heard (`PastLowWatermarks`). So the retention counts from when those epochs were last needed.
At first a new monitor did that only once it had saved a checkpoint, and a second tester restarted it before the next. It now does so as soon as its hub tells it.

**Test.** `RestoreTest.aCopyFromBeforeAnEarlierRestoreWasMadeGoodCanBeRestoredWithinTheRetention`, and `PastLowWatermarksTest.theFirstCheckpointAfterARestoreHasForgottenTheHigherOnes`.

**Cost.** A new hub says 0 until it has heard from everybody, and a node cannot tell that from a restore. So after a failover of the log, journals may trim nothing for one retention, unless their disk is full.
If failovers keep coming faster than that, they grow until it is. No format changed.

**What is left.** A third tester put back only the till's partition. The bank's hub then keeps the bank's low watermark, so the shared one can rise again before the bank has saved a checkpoint.
If the bank restarts just then, it loads what it had forgotten. `RestoreTest.alsoIfANodeOfAnotherPartitionRestartsBeforeItsNextCheckpoint` is expected to fail.

To count all that a checkpoint holds as new was tried. A node that restarts often then never trims, and three other tests failed.
A hub could instead wait for each of its nodes to announce anew. An idle or closed node never does, so that needs a new message, and was not built.
