# Journals and the log on one disk waited for each other

**Fixed.** A model found it while [attacking full disks](../attacking-floors-and-accepted-losses.md). It came with [the fix of K98](k98-a-backlog-used-up-the-reserve.md), and was never released.

**How it showed.** Six processes shared a disk with 140 MiB free, and a backlog had a retention of 20 MiB. The log stopped at 50 MiB free, until somebody made room.

**Cause.** Verdicts waited below 64 MiB, and journals are trimmed only once verdicts are logged. The margin was so wide because nothing slowed the records before it. A retention also ignored the chunk that was still growing, so it kept up to two chunks too many.

| option | outcome |
| --- | --- |
| no margin where journals share the disk | not built: the control log would stop there again |
| a margin of 24 MiB, and 1 MiB of records a second below the reserve | The shared disk got through. But with ten broken rules for each sale, disks of 70 MiB filled to 9, and no partition had a leader. A sale is sent once, and archived ten times |
| **the same, but counting the verdicts too** | chosen |

**Fix.**

- Verdicts wait only below 24 MiB free, which is 8 above where followers are sent no entries.
- Below the reserve, a hub's records and their verdicts together take 2 MiB a second. Records that wait at the hub are dropped at the margin, and their owners send them again.
- The commands on their way take at most 1/128 of the leader's free space, and one message more.
- On a disk that is short, the growing chunk counts towards the retention.

| on real processes and small disks, one run each | outcome |
| --- | --- |
| the shared disk above | The log went on, with 51 MiB free at the least |
| three disks of 70 MiB, a reserve of 32, no retention, and 85 MiB of verdicts | It stopped at 19 MiB free, kept its leaders, and served its verdicts. With a lower retention it was level after 16 s, restarts included |
| the same on 290 MiB, with the default reserve and 290 MiB of verdicts | It stopped at 21 MiB free, and was level after 18 s |

**What is left.** With no retention, a backlog whose verdicts do not fit still waits for an operator, even if trimming would free more afterwards. A follower that alone is short slows nobody. In the last two runs, the process that was restarted last filled its disk, probably for that reason, and then recovered.

**Cost.** A backlog drains slowly while the log is short of room, and events are refused meanwhile. Its use of the whole default reserve takes two minutes.

**Tests.** `SlowLogTest.recordsUseTheReserveSlowlyAndThoseThatWaitDoNotUseTheLastOfIt`, `CatchingUpTest.verdictsThatAreNotYetSealedCountTowardsTheRetentionOfADiskThatIsShort` and `RoomTest`. No test fills a disk, or has the bound of 1/128.
