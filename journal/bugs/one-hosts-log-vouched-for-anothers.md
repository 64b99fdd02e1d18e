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

## The first fix missed hosts, and took whole logs apart

Another model ran `backtest` on 28 layouts of 600 paid sales, before and after that fix.

| layout | it gave | now |
| --- | --- | --- |
| Hosts named `10.0.0.1`, `topic.0`, `2030-01-31-a` or `log-2030-01-31-web1` | still 149 `broken`, since all had one stem | Files are also told apart by their names less the date, if two of them run side by side. Their spans are taken file by file and without frayed ends, so that `log.1` and `log` stay one log. Each such log is searched for missing files |
| A file for each node in a group's folder, with named writers | nothing covered, since no file had a record of every node | Only a named writer must have a record of the node |
| `page2` with one record from the time of `page1` | nothing covered | A file's span begins at its first line, if under a tenth of its records are earlier |
| A last file of one record, at the time of the one before | nothing covered | Spans that only touch are not side by side |
| `20300130-a` and `20300131-a` beside another host's | nothing covered, since each file had its own stem | A stem ends at a date |

## What is left

Two writers' logs that share under half their time still pass for one, and so do those of hosts that are only a number after a date, as in `log-2030-01-31-1`. The rotated files of hosts that are named as `web-1-1` and `web-1-2` cover nothing until they are joined.

`ParallelLogsTest.norDoesOneThatSharesUnderHalfOfIt` shows the first, as **shifted-logs**. Names and times cannot decide it. `web1` from 0 to 35 s and `web2` from 25 to 60 s may be two hosts' logs, or one writer's successive exports, and two logs that share no time at all look just like a rotation. To say `undecided` for both would leave every series of exports with no verdicts.

Comparing the records of the shared time would narrow it, since overlapping exports agree there. That was not built. It takes another reading of each file, and one mistake takes all verdicts from a whole series. Files that are named after listed writers need no guess.
