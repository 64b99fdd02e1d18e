# W31: a restore turned verdicts into `undecided`, if their rule was abandoned later

Found by a tester of the operator's tools, on real processes.

**How it showed.** The log was copied, and 100 sales got 50 `met` and 50 `broken`. Later, with none of them open, their rule was removed with `--abandon`. Then the till's
partition was put back. It logged all 100 again, as `undecided`.

**Cause.** An operator abandons the instances that are open at the time, but the version names only their rule. The restored partition got the version back from
the other, so its owners gave up every instance of the rule as they declared it again.

**Fix.** Which instances were open is lost with the partition. So a partition that has to get a version back marks it as adopted, and its owners ignore what that version abandons.
They judge those instances in full, and send no subformulas for them, which a node of another partition would refuse. The mark is logged, so it holds across failovers.
A bound in epochs would not do, since instances are decided out of order.

**What it left.** A copy from the middle of the change: [W32](w32-a-copy-from-the-middle-of-an-abandonment.md).

**Tests.** In `RestoreTest`: `verdictsAreNotUndecidedForAnAbandonmentThatCameAfterThem` and `anOperatorCanAbandonAgainWhatARestoreHasOpenedAgain`.

**Cost.** For such a partition the restore undoes the abandonment, as a restore of the whole log does. Instances that had been abandoned are open again, take their room again, and may end as `met` or `broken`.
The operator can abandon them once more. A version has one more byte in `verdict-records`.
