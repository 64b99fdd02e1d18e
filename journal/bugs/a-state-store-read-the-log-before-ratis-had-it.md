# A state store read a long journal before Ratis had started, and so stopped its replica

**Fixed.** A model's run of the fault check's `kafka-cut` found it, after all processes were killed.

**How it showed.** Replicas logged "log is uninitialized" with a stack trace, and started again. In the test, whose store is gone, the replica never came to lead.

**Cause.** A start applies a journal's sealed entries before it starts Ratis. A commit among them wakes the state store, whose thread reads that entry back. Every read asked Ratis first, which threw, and a failed read ends the replica's life.

**Fix.** Until Ratis has started, a sealed entry is read from its file alone. It costs nothing.

**Test.** `ReplicatedStateStoreTest.commitsInSealedFilesAreAppliedAgainWithNoSecondStart`. The run of `kafka-cut` was not repeated.
