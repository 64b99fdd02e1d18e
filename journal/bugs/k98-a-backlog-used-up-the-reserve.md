# K98: a backlog used up the log's reserve of disk, and stopped the control log

**Fixed.** It was left over from [the refusal of events](the-log-used-up-its-reserve.md), and a model reproduced it.

**How it showed.** The log's three processes had disks of 70 MiB, with a reserve of 32 and no retention. Sales that were already saved then gave 64 MiB of broken verdicts. The disks filled to 14 MiB, where followers are sent no entries. So the control log and the other partition on those disks stopped too, and `status` sent the operator to look for a leader and a port.

**Cause.** A partition that was short had new events refused, but took every record that its owners sent.

**Fix.** With under 64 MiB free, or three quarters of a smaller reserve, a replica's room is *scarce*. If that holds of the leader, or of every follower that answers, the hub takes no more records, as when the log is slow. Owners keep them and send them again. Leases, grants and reads go on, and `status` says that the disks are nearly full.

In the same run the log stopped at 23 MiB free, and served its verdicts. It caught up a second after the disks had been enlarged.

**What is left.** Verdicts that have no room must wait, and with no retention every disk fills in the end. A few bytes of records can yield many verdicts, so one very large command can still pass the margin.

**Cost.** A backlog had 192 MiB of the reserve, where it had had 240. That [held up the trimming of journals](journals-and-the-log-waited-for-each-other.md), so the margin is now 24 MiB. Followers report the new level, so the format `replication` is version 10.

**Tests.** `SlowLogTest.recordsWaitWhileItsDisksAreNearlyFullAndItSaysSo` and `RoomTest`. No test fills a disk.
