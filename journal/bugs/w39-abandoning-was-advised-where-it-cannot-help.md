# W39: abandoning was advised where it cannot help

Found by a tester of H44's way out, on real processes.

**Gone with [the control log](../one-control-log.md)**, in `3709d5b4`. A log that is put back alone now halts, and the whole cluster must be restored, so the promise that it resumes was withdrawn. `RestoreTest.onePartitionAfterABacklogFilledItsNodesDisk` shows the halt, whether or not the node triggers a rule. The tests named below were replaced.

As it was last described, the advice was mended, and a node that triggered no rule went on. One that triggered a rule still stopped.

**How it showed.** The log was copied while a bank's ledger was away. Its backlog filled its disks, the log was put back, and its monitor stopped, as in H44.
The operator abandoned the only rule, as the error advised. 4,000 instances became `undecided`, and the monitor stayed stopped.

**Cause.** The restored log had not declared the epochs that the journal had dropped. Nothing says which instances they had, so there are none to give up. So it is with postponed epochs.

**What was changed.** In those two cases the error says that abandoning does not help. The README and the operator's guide say to abandon only if every stopped node offers it.
A node can still have both troubles, and meet the one that abandoning mends before it gets to a postponed epoch.

A node at which no version triggers a rule in the dropped epochs now declares them as empty, and goes on. The owners that read those epochs then offer abandoning, as in H44.
That drops no instance, since it is the very record that the node would write if it still had the events. A partition that has lost a version takes no such record: it gets the version back
before it grants the lease, and its [horizon](../one-control-log.md) holds back records until all partitions agree. The node then sees the rule, and stops.

**Why it stays.** For a node that triggers a rule, the lost events alone said how many instances there were. To go on would drop them with no verdict, not even `undecided`.

**Tests.** In `RestoreTest`, `thatIsNotAdvisedToANodeThatWasBehindAtTheCopy` shows the advice, now for a bank that triggers a rule. `suchANodeGoesOnIfItTriggersNoRule` shows the way out,
and `butNotIfItTriggeredOneInAVersionThatItsPartitionHasLost` its bound. `oneThatTriggersARuleGoesOnOnceThatIsAbandoned` is expected to fail. No test shows the case of postponed epochs.

**Cost.** None.
