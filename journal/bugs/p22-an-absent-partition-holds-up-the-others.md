# P22: an absent partition holds up the verdicts of all the others

Found in a review of the fix for U10.

**Fixed by [the control log](../one-control-log.md)**, in `3709d5b4`: each partition has grants of its own. The test is now `GrantTest.aPartitionThatIsAwayForLongerHoldsUpNoOther`, and is no longer marked. What is left is that [all verdicts need the control log](limits-that-only-the-journal-had.md#the-control-log).

The rest of this page is as it was written, when the bug was left open because a right answer comes before availability.

**How it shows.** If one partition of the log has no leader, or is cut off, for over four seconds, no partition logs verdicts until it is back. Those that need nothing of it wait too.
Ledgers are served meanwhile, nothing is lost, and `status` names the partition. A failover of up to three seconds makes nobody else late.

**Cause.** It is the price of [the fix of U10](u10-a-restored-partition-judged-by-old-rules.md). A partition logs only up to a horizon that all have promised.

**Why it stays.** A partition that was put back with its memory cannot tell silent peers from peers that have since changed the rules. Going on without them is the wrong answer of U10, which was worse.
A longer horizon would only move the limit, and every change of rules would start that much later.

**Test.** `HorizonTest.aPartitionThatIsAwayForLongerHoldsUpNoOther` is expected to fail.
