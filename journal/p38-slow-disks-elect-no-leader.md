# P38: with slow disks, a group elects no leader

Found by a tester of storage, on real processes with every sync delayed.

**Open.** Nothing is lost, and no fix has been built.

**How it shows.** If each sync takes 300 ms or more, a group works under the leader that it has. Once that is killed, the two others raise their term again and again, and neither leads until the disks are faster. At 200 ms it took 2.1 s.

**Cause.** This is inferred, and the test below behaves alike. A voter saves its term and its vote before it answers, with several syncs. Ratis waits for that no longer than an election timeout, 600 to 900 ms, and then begins another term.

**What was considered.** The wait should grow with each election that fails. Ratis fixes it when a server is built, so that means starting the replica again with a longer timeout, and through [the gate](p6-one-dead-and-one-restart.md), which the dead leader keeps shut.
A longer timeout for all would slow every failover.

**Test.** `JournalTest.aLeaderIsElectedThoughAVoteTakesLongerToSaveThanTheElectionTimeout` is expected to fail.
