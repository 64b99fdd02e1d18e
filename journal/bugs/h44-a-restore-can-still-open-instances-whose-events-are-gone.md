# H44: a restore can still open instances whose events are gone

Found while writing the fixes of H41 and H42, and shown in virtual time.

**Gone with [the control log](../one-control-log.md)**, in `3709d5b4`. A log that is put back alone now halts, and the whole cluster must be restored, so the promise that it resumes was withdrawn. `RestoreTest.onePartitionAfterADiskHasBeenFull` and `onePartitionAfterManyLongOpenInstancesWereDecided` show the halt. The tests named below were replaced.

As it was last described, it was open, with a way out that needed no other copy.

**How it shows.** The log alone is put back, from a copy within the retention, and a node's monitor stops for all its rules. `status` says so. It takes one of two things since the copy:

- more long-open instances were decided than 1/128 of the node's heap holds ([H41](h41-a-restore-opened-instances-whose-events-were-gone.md));
- a journal's disk was full, and dropped the epochs that old instances had held back ([H42](h42-a-journal-was-trimmed-as-soon-as-it-was-let-go.md)).

**Cause.** The verdicts of those instances went with the restore, and their events with the trimming. Nothing in the cluster can tell them again.

**What was changed.** Abandoning their rule did not help, since the monitor looked for each event before it gave the instance up. Now it ends those instances as `undecided`, and goes on with its other rules.
The error names that way out. It is the operator's choice, since those instances may have had other verdicts.
It does not help a node that triggers a rule and was behind at the copy ([W39](w39-abandoning-was-advised-where-it-cannot-help.md)).
A hub does not stop at all, since the change needs it ([H59](h59-a-hub-without-the-past-stopped-its-log.md)).

**Why it stays.**

| other way | why not |
| --- | --- |
| log them as `undecided` unasked | it takes back verdicts [in silence](u5-restores-of-part-of-the-log.md) |
| leave only them open, and go on | they would never get a verdict either. They would also hold back every journal's trimming, until disks are full and ledgers are refused, unless the low watermark passed over them. That was not built |
| keep their epochs on a full disk | a full disk takes no more epochs, so the retention would never pass and the ledger would be refused for good |
| keep the decided residuals on disk, outside checkpoints | it would mend the first case, but needs a replicated store of its own. That was not built |

**Tests.** In `RestoreTest`, `aCopyWithinTheRetentionCanBeRestoredThoughADiskHasBeenFull` and `orThoughMoreLongOpenInstancesWereDecidedThanACheckpointKeeps` are expected to fail.
`aNodeGoesOnOnceTheInstancesWhoseEventsAreGoneAreAbandoned` shows the way out.

**Cost.** The way out gives up that rule's open instances at every node. Those whose events are gone have no `trigger` in their evidence.
