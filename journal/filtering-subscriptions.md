# Filtering for many subscribers

**Problem.** At full size the hottest threads of a log process were its subscribers': 27 to 52% of a core, and up to 106% at a cold start. At 1,200 nodes a profile put 98% of
their time in `VerdictBlock.select`. Each of some 45 subscribers decoded every verdict of the partition, to keep those of one or two nodes. The cost was subscribers times verdicts.

| design | |
| --- | --- |
| decode each block once, and deal its verdicts out | not built: subscribers at different cursors share nothing, and a slow one needs a queue |
| a block for each node | not built: a frame and a write for each, and no help for `only=broken` |
| **stretches** (a597697) | a block is cut wherever the node, the epoch or the kind of verdict changes. Each stretch has a head with its length, so a filter copies it or passes over it unread |

A filter by `rule` still reads the stretches that its other conditions let through. A subscriber used to get an empty frame for every block that held nothing for it. Now what was left out goes with the next
verdicts, or after 250 ms.

| the subscribers' threads in a log process, % of a core | before | after |
| --- | --- | --- |
| 28 subscribers of one partition, four nodes at 160,000 events a second; one run each | 16 | 4 |
| `meridian` at full size, the first two log processes, late in the run (0ac0ee1, bfc27c2) | 52, 34 | 4, 4 |

**The price.** A verdict that is alone in its epoch takes about eight bytes, against five, and a reason is repeated in each stretch. The binary form and the archive changed, so old clients and old data folders do not fit.

**Not done.** Each subscriber still reads the newest block from its file; that was under 1% of the profile. The log's hottest thread is now the register's, at 24 to 31% of a core for two replicas.
In the same profile three quarters of that was decoding records, which all three replicas do. With the log's machines 17 to 34% busy, we left it.
