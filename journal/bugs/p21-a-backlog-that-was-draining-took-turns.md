# P21: a backlog that was draining took turns

Found by a tester who ran the fault check.

**How it showed.** In the fault check's `long-deadlines` (seeds 976307 and 904948), node `r0` had 750,000 instances with a day's deadline, many more than `s0` had room for. Their verdicts came at 49,000 a second, and then, before any fault,
in lumps of some 5,000 every 2 s. So over 100,000 were still open when everything was killed. After the restart they were up to 11.6 s late, which failed `on-time-again`. None was wrong or lost.

**Cause.** The half fix of [P2](p2-failover-with-many-open-instances.md) has instances with distant deadlines take turns once the room has been full for 2 s with an old epoch unopened. It took that for a successor with too little room.
But the room that it looked at includes the estimate of a peer's, which is full for as long as a backlog flows through it, and a lack of credit leaves epochs partly opened too.
Instances that were about to be answered then left memory, and waited for turns of 10 s.

**Fix.** Turns begin only if the unopened instances were inherited from a predecessor or evicted, the owner's own room is full, under a thirtieth of its open instances have ended in the last 2 s, and no settler is reading its journal for them.

**Test.** `DrainingTest`. Its verdicts were up to 91 epochs behind their answers, and are now up to 8. It does not show the last two conditions on their own.

**Cost.** A successor whose instances fit in its own room, but not in a peer's, takes no turns. Its new epochs wait for that peer, as its predecessor's did.

**What the fix broke.** In two cases turns never began. That is [H36](h36-turns-that-never-began.md).
