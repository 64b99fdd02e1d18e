# W8: a monitor threw at every start after the log was restored

Found by the review of `79f4c43`.

**How it showed.** One event triggered two rules. The log was copied, one instance was decided, and the node took a checkpoint. With the copy put back,
the node's monitor threw a `NullPointerException` at every start.

**Cause.** The restored log had both instances open, and the checkpoint had a residual for only one.

**Fix.** An open instance with no residual starts from its rule again. It then needs epochs that the journals had been told they could drop;
[U5](u5-restores-of-part-of-the-log.md) says what happens if they have.

**Test.** `RestoreTest.anInstanceThatACheckpointHasAsDecidedIsJudgedAgain`.

**Cost.** None.
