# `backtest` took one host's log for that of all

Found by a model that tested b7d53136.

**How it showed.** A bank of `"any"` writers had two hosts. The log of one covered ten minutes, and that of the other, which had been rotated later and copied earlier, the middle five. 146 of 600 paid sales were `broken`, with no warning. A topic's dumps, one for each partition, go through the same code.

**Cause.** The fix of [W325](w325-another-log-vouched-for-a-short-one.md) told writers apart only by the source's list. With no list, or with files named otherwise, all files counted as one log.

**Fix.** `ParallelLogs` groups the files by their stems, and then by their hosts' numbers. If two groups share half the time of the shorter, each group is a writer, and only what all cover is covered.

| other way | why not |
| --- | --- |
| Each name is a writer | `export1` and `export2` follow each other, and would cover nothing |
| Any overlap | Successive exports overlap, and so do the rotated files of a log that is out of order |

**Test.** `ParallelLogsTest`.

**Cost.** The logs of writers that came and went cover only what they share, until they are joined. States are unknown at first unless all begin in one epoch, as with named writers.

**What is left.** Two writers' logs that share under half their time still pass for one.
