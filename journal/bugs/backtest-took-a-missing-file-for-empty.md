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

**The first fix made needless gaps.** A model that tested it found that it compared times as decimal numbers, so hourly files had a gap at each midnight and before the current file. A gap leaves states unknown, so 320 of 677 verdicts of a whole log were `undecided`. `NamedPeriod` now reads the names as times, and the same test has those cases.

**Cost.** Files that are rotated by size and named after the time have a gap at each rotation, until they are joined. Those named as `log.2030-01-31.0` have one at each midnight, and those numbered upwards have one before the current file. In each case the names cannot show that no file is missing.

**The second fix knew too few names.** Another model that tested it left out one of three days, and got 8 of 8 paid sales `broken` under six of seven ways to name them. The name of a file outside a folder was dropped (`bank.2.jsonl`). Names with no separator (`20300131`, `export3`, `friday`) counted as different writers' logs, between which nobody looked. And `web-2` hid the hole between `web-1.2` and `web-1`, since all three had the stem `web`. By reading, it also found that `b.log.jsonl` was not named after the writer `b`, so that `a.log.jsonl` vouched for the time after its end.

Now a hole that no log spans is a gap unless numbers show the files to be neighbours, a name is read both with and without a host's number, and anything may follow a writer's name. `soItIsOutsideAFolder`, `anotherWritersLogDoesNotHideAMissingFile` and `aFileIsNamedAfterItsWriterWhateverFollows` show it. `aRotatedFileCoversOnlyItsOwnWriter` had relied on such a hole, and its last file now begins where the one before ends. It costs a gap between the logs of two writers of `"any"` that do not overlap.

Files that are named only `2030-01-31` and `2030-02-01` had a needless gap between them, since the year passed for their stem. It no longer does.

**What is left.** With `"any"`, one writer's log can hide a missing file of another whose files are named with words, or as `web-1-3`. If several files of one day have only that day as their number, a missing one is not seen.

## Midnight

A model tried to spare `log.2030-01-30.0` and `log.2030-01-31.0` their gap. No fix is possible: if the first day had a second file and that is missing, the two that are left are the same to the byte. A short hole only makes the missing file short. A first file that is smaller than the others proves nothing either, since loggers also rotate at a restart.
`TraceTest.aDaysOnlyFileIsFollowedByTheNextDaysFirst`, which is marked, and the test after it are the two runs.

**That search found a false verdict.** The digits of `log.2030-01-30.9` and `log.2030-01-31.0` differ by one, so they passed for neighbours, and a missing `log.2030-01-30.10` for empty time. A count that begins anew is now no neighbour. `theTimeOfARotatedFileThatIsMissingIsUnknown` has that case, which fails without the fix.
