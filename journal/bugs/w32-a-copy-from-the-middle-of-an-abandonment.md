# W32: a copy from the middle of an abandoning change turned verdicts into `undecided`

Found while writing W31's fix, and shown in virtual time.

This is what the fix of [W31](w31-a-restore-made-verdicts-undecided.md) left.

**How it showed.** A partition was copied while a change with `--abandon` was under way, and put back later. Sales that had been `met` were logged again as `undecided`.
If the copy was from an attempt that failed, that hit all that were decided until the next one.

**Cause.** An abandonment counted from when each owner heard of it, and no copy records that. A copy with the version lacked what owners had decided before they heard.
One from an open attempt took the version for that attempt's, and so did not mark it as adopted.

**Fix.** An abandonment counts from its place in the log, which every copy agrees on.

- A partition logs no verdict while it is in an attempt that would abandon rules.
- After the commit it logs every instance of those rules as `undecided`, whatever an owner that had not heard yet says.
- A version names the attempt that made it. A partition that gets it in any other marks it as adopted.

To end the lease of each owner that had not heard would do as well, but it would restart the very monitors that are too full.

**Tests.** In `RestoreTest`: `norIfTheCopyWasTakenDuringTheChange` and `norIfItWasTakenInAnEarlierAttemptThatFailed`. It was not run on real processes.

**Cost.** Verdicts of all rules wait for the commit of an abandoning change: a few round trips between the hubs, or until the attempt fails if one is away.
Instances whose verdicts were on their way to the log are abandoned too. Those that would have been `met` have no `trigger` in their evidence, since no record carries it.
`verdict-records` changed.
