# A partition that was lost a second time never halted

**Fixed.** A model found it while it tested `accept-loss` on real processes.

**How it showed.** A loss of both partitions had been accepted. Later their three folders were deleted again, and the only node of one restarted with them. That partition logged nothing and did not halt. `status` said that the control log did not answer, which it did. `accept-loss` printed the old cut and changed nothing. After a further restart of all processes the partition halted. No verdict was false or repeated.

**Cause.** The control log sends its last accepted loss with all terms, and that is new to an empty partition. So the partition takes the old cut, and passes over the rest of those terms. The same terms would then halt it, since they confirm more commands than it has. But a hub proposes terms only once. Usually a node's record under an old lease halted it first, so the test of a second loss passed.

**Fix.** The hub forgets that it has proposed terms once the partition has taken their cut. To have the state machine follow them in the same command would have changed how stored logs replay.

**Cost.** At most one more command for each accepted loss.

**Test.** `AcceptedLossTest.soItDoesIfNoOwnerRemembersItsLease`, which failed before.
