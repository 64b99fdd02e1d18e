# W202 and W211: a leap in a writer's times sealed what lay between

**Found by** a model that tested sources at 2ac8620d. After a cut of 40 s a shipper sent its newest post first, and 25 of 45 paid sales were `broken`. One stray time from the future did the same, and ended the wait for its writer.

**Cause.** A named writer had come as far as its greatest time, whatever came before.

**Fix.** A leap that is unlike its writer is a [hole](../writers-and-watermarks.md#doubts). It is waited for until `retry` has passed with no post that falls into it, and what a steady writer leaves empty is a gap. A time that is over a second ahead counts for no more than its post's arrival.

**Cost.** Some needless waits, and a gap for a writer that stops a steady stream for ten seconds without `until`. A record from the future no longer makes the node seal up to it.

**Test.** `DoubtsTest`. Two older tests took a future time for progress. `LiveSourceTest.aWritersFastClockSealsNothingEarly` now demands that less is sealed, and `CoverageTest.norIsANamedWritersUnlessHistoryWasAskedFor` waits for its record's time before it posts.
