# After `accept-loss`, `status` said that every instance had its verdict

Found by a model that tested the operator's tools at 67d68aa7.

**How it showed.** All copies of a partition were lost, and the loss was accepted. With none of ten verdicts in the log, `status` said `settled`, and `/v1/counts` said that nothing was missing.

**Cause.** Only reads of the log asked for the accepted losses.

**Fix.** Each partition in `status` has `missing_before`, which the text prints, and `settled` is false while any has. The counts name the loss under `missing`.

**Test.** `BackupTest.aLogGoesOnPastAChunkThatNoReplicaHasOnceThatIsAccepted`.

**Cost.** A program that waits for `settled` waits for ever after such a loss.
