# H25: a failed write could stop a replica until its process restarted

Found in a test that failed now and then.

**How it showed.** The test of P11 takes away the file that a follower is writing. In about one run of twenty the replica never came back.

**Cause.** On such a failure Ratis closes itself, from the thread that writes its log. It holds the log's lock while it waits for the thread that evicts the cache, which may be waiting for that lock.
Our own close avoided this, but Ratis's did not. The folder then stayed locked, so no new server could start.

**Fix.** Ratis closes the state machine before the log, so `Applier.close` stops that thread first.
A tester later met the same deadlock on real processes, after about one failed sync in 80: a leader closes only its log. `Applier.notifyLogFailed` comes before that, and now stops the thread too.

**Test.** `JournalTest.aFollowerWhoseLogFailsInTheMiddleOfAnAppendIsSoonBack`. It failed 3 times in 57 without the fix, and never in 300 with it.
`JournalTest.aReplicaIsBackAfterRatisHasClosedItselfWhileItsCacheWasEvicted` forces the two threads to meet, and hangs without the fix. So does `andAfterItHasClosedOnlyItsLog`.

**Cost.** None.
