# P38: with slow disks, a group elects no leader

Found by a tester of storage, on real processes with every sync delayed. **Fixed.**

**How it showed.** If each sync took 300 ms or more, a group worked under the leader that it had. Once that was killed, the two others raised their term again and again, and neither led. At 200 ms it took 2.1 s.

**Cause.** A voter saves its term and its vote before it answers. Ratis waits for that no longer than an election timeout, 600 to 900 ms, and then begins another term.

| option | outcome |
| --- | --- |
| a longer timeout for all | not built: it slows every failover |
| start the replica again with a longer one | not built: it would wait at [the gate](p6-one-dead-and-one-restart.md), which the dead leader keeps shut |
| Ratis's timeout for first elections, which it reads anew each time | not built: a leader would still step down when its followers' syncs outlast the fixed timeout |
| raise the upper bound of the running server's timeout, by reflection | chosen, as `RatisTimeout`. The lower bound stays, so silence is noticed as early as before |

**What failed.** The first version timed a vote in the thread that waited for it, and never saw a late one: Ratis interrupts that thread when it gives up.
Counting the interruption itself would take a member that is cut off for a slow one, and lengthen ordinary failovers. So only answers count, whenever they come.

A candidate that was still saving its term also told it to a rival that polled it. The rival was then saving that term when the request for its vote came, and refused. It now tells the saved term. This was reasoned, and its gain alone was not measured.

**Result.** On real processes, once each: with syncs of 300 ms at all three replicas, another led 4 s after the leader was killed, and with 1 s after 19 s.

**Test.** `JournalTest.aLeaderIsElectedThoughAVoteTakesLongerToSaveThanTheElectionTimeout`.
