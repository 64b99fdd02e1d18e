# A skipped writer's backlog was sealed over

Found by seed 2793 of `SourceSimulatorTest`, the one failure among 3,000. The commit `127eb18c` fails it in the same way.

**How it showed.** A named writer was cut off for two minutes, and an operator skipped it soon after that began. When it returned, it sent its backlog out of order. The source sealed 8 s of it at once, without a record that came just afterwards, and was then late.

**Cause.** A skip forgot all about the writer's times. So its first post showed no leap, and nothing was waited for.

**Fix.** A skip forgets the writer's rhythm, and takes it to have come as far as the skip. A leap from there is waited for for `retry`, as any other is. That adds only waits and doubts, and so can give no false verdict.

**Test.** `DroppedPostsTest.aSkippedWriterThatReturnsWithItsBacklogOutOfOrderIsWaitedFor`. All 3,000 seeds then passed.

**Cost.** A skipped writer's first records may hold the seals for `retry`.
