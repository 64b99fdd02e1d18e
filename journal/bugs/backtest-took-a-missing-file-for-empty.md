# `backtest` took the time of a missing rotated file for empty

Suspected by a model that tested the fix of [W325](w325-another-log-vouched-for-a-short-one.md), and shown by the test below.

**How it showed.** With `log.2.jsonl` and `log.jsonl`, a sale whose payment was in the absent `log.1.jsonl` was `broken`.

**Cause.** Files covered all the time from their earliest record to their latest.

**Fix.** The time between two files of one log is a gap, unless their names show that they are neighbours. Their numbers must differ by one, or the older must be named after a day and the hole be under 23 hours. The summary names both files.

| other way | why not |
| --- | --- |
| A gap between any two files | Each rotation would hide the rules with long windows |
| A gap if the hole is longer than any inside the files | A quiet night inside one file excuses a missing hour |

**Test.** `TraceTest.theTimeOfARotatedFileThatIsMissingIsUnknown`.

**Cost.** Files that are named after the minute of their rotation have a gap at each, until they are joined.

**What is left.** Files with unrelated names count as different writers' logs. If several files of one day have only that day as their number, a missing one is not seen.
