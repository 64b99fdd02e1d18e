# The figures for deadlines of days

All are of the new core. Each is from one run on four cores of a busy machine, with the stores in the page cache, unless it says otherwise.

| goal | outcome | figure | commit |
| --- | --- | --- | --- |
| 100 million open holds at one owner and settler, in under 2 GiB, with every verdict right | held; **verdicts not shown** | 110.8 million open, about 100.7 at one owner. Heaps of 1 GiB; at most 1,489 and 1,292 MiB in all | `95019840` |
| under 100 bytes of disk for each | met | 47 at the owner and 39 at the settler | `95019840` |
| CPU within 1.3 times an empty cluster's | met, weakly | 58 µs an event in all processes. The empty one took 138, and 106 in its last 30 s, so it was still compiling | `95019840` |
| delay within 5 epochs | met at 3 million; not shown at 100 | at most 259 ms | `c2f0e7e6`, with the half window |
| at most 24 bytes more for a hold of 30 days | **missed** | 26.2 more, where it was 32.0. Of those, 24.3 are between nodes | `0284186c` |
| on time 3 s and 10 s after a failover | met at 3 million; not shown at 100 | late for one second, by at most 1.4 s, and for up to two when the lead went back | `c2f0e7e6`, with the half window |
| a failover's bytes follow what was recent | met, in virtual time | with 10,000 and a million old holds: 23 and 24 KB for the owner, 2 and 2 for the settler | `95019840` |
| other rules on time beside a million deadlines | **missed** | worst 1,247, 843 and 995 ms; on 16 cores 863, 473 and 411 | `1b91e3e4` |
| and beside a ledger that is silent for a day | met, in virtual time | worst 262 ms, with two holds an epoch. All 3.48 million were met | `95019840` |
| 35 days in `backtest` in under a minute | met in two runs of three | 82.9, 54.5 and 58.5 s, against 72.5, 86.1 and 72.9 at `95019840` | `027e0cbb` |
| and in `replay` in under five | met | 157 s | `1b91e3e4`, with the half window |
| short rules alone pay nothing | no row is written; not timed | `DurablePathTest.shortRulesWriteNothing` | |

`0284186c` and `027e0cbb` were measured before a rebase. The million deadlines, `backtest` and `replay` ran on another machine, side by side on cores of their own, with the two commits in turn.
Their [commands](mechanisms/durable-path.md#figures) are as before, and all their verdicts were right. Bytes are those of all packets for 200,000 holds with random ids, 200 an epoch, in virtual time.
Short ones were captured after 1 to 8 epochs, and long ones after 500 to 1,500.

The reproductions of U11, H65 and H66 pass on the new core, with one run each. In that of H65, `find` took 1.5 s to give one of 3 million open holds. It reads every stored row, and stops after 8 s with the epoch to go on from.
Retention apart for `met` is [not built](an-index-of-the-log.md#what-remains).

## The run of 100 million

It was `bench days --nodes 4 --holds 100000000 --families prompt,response,absence --seconds 120 --no-rehearsal`. The history took 43 minutes, and the cluster went through the calm and both failovers.
**A guard of ours ended it at 34 GB of disk,** three minutes into the deadlines. The driver prints its delays and its check of verdicts only at the end, so those were lost. Allow over 40 GB.

- The settler fell about 20 million obligations behind the owner's copying, so the journals held 7 GB, and we paused the feed for six minutes in all. Its monitor was 16% busy: credit came back only with its commit in each second.
  It now commits at once after a burst. That gain was not measured, and nothing slows an owner whose settler is behind.
- The data grew by 3 GB while deadlines passed, partly for the log's new verdicts.

## What each change gave

| change | gain |
| --- | --- |
| **not kept:** the half window, in which stored instances stop at `FailureWindow.isHalfFull` | beside a million deadlines, the worst delays were 907, 687 and 699 ms, and on 16 cores 469, 481 and 409. But a test of `HostileInputTest` had not ended after nine minutes, probably for the spin below. It was not tried again after that was mended |
| tags coded against their neighbours | 5.8 bytes for a hold. Another 8.9 go to a long window's first 30 s on the live path, which we left |
| a small tree for each beginning of a digest, in the heap's store | applying commits went from 12.6 to 9.2% of a profile of `backtest` |
| events wait 200 ms to be filed, so that a look-back does not find its own trigger | with those trees, 11.9 to 4.8% |
| a round of `backtest` lasts up to ten epochs | not timed by itself |

A wrong guess was that a full window starved the short rule's own failures. They are too few to be put off.

## A monitor that spun

While the log had yet to take an owner's failures, its store could not commit, and the overdue commit asked for the next step at once. That took a whole core, with no wrong verdict.
The simulator allows 200 steps a millisecond, so one test had not ended after ten minutes, and the conformance tests took 159 s where they now take 20. Counting why each step asked for another found it.
