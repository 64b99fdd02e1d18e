# W39: abandoning was advised where it cannot help

Found by a tester of H44's way out, on real processes.

**Open.** The advice is mended, but the node still stops.

**How it showed.** The log was copied while a bank's ledger was away. Its backlog filled its disks, the log was put back, and its monitor stopped, as in H44.
The operator abandoned the only rule, as the error advised. 4,000 instances became `undecided`, and the monitor stayed stopped.

**Cause.** The restored log had not declared the epochs that the journal had dropped. Nothing says which instances they had, so there are none to give up. So it is with postponed epochs.

**What was changed.** In those two cases the error says that abandoning does not help. The README and the operator's guide say to abandon only if every stopped node offers it.
A node can still have both troubles, and meet the one that abandoning mends before it gets to a postponed epoch.

**What is left to try.** A node that triggers no rule could declare those epochs as empty. But a restored partition may yet adopt a lost version in which it does trigger one, and those instances would then be dropped in silence. So it must wait until its versions are certain. That was not built.

**Tests.** In `RestoreTest`, `thatIsNotAdvisedToANodeThatWasBehindAtTheCopy` shows the advice, and `suchANodeGoesOnIfItTriggersNoRule` is expected to fail. No test shows the case of postponed epochs.

**Cost.** None.
