# P30: added events are not taken while partition 0 is away

Found in a review of the fix for W30.

**Fixed by [the control log](../one-control-log.md)**, in `3709d5b4`: a declaration can no longer be undone, so it needs no lease. The test below is no longer marked, and stops all of the log's processes. A process that starts while the control log is away may still not know an added event.

The rest of this page is as it was written, when the bug was left open because a right answer comes before availability.

**How it shows.** A process that has not reached a leader of partition 0 for five seconds answers 503 to a batch with an added event. Its ledger's later batches wait behind that one.
Nothing is lost, and the events that the cluster started with are taken regardless. It breaks the promise that every node takes an added event once the change is answered (R8).

**Cause.** It is the price of [the fix of W30](w30-an-event-was-saved-by-an-undone-declaration.md). An added event is taken only under a lease on its declaration.

**Why it stays.** A node that hears nothing cannot tell an absent log from one that was restored and has declared the name anew. Going on is the wrong answer of W30, which was worse.
A longer lease would only move the limit, and every change that declares an event would wait that much longer.

**Test.** `UndoneEventsTest.anAddedEventIsTakenWhileTheLogIsAway` is expected to fail.
