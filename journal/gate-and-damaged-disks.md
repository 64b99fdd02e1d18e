# Old, empty and damaged disks

**Problem.** Raft assumes that a member never forgets. One that comes back with an old disk can elect a member that missed
the same entries, and together they erase what was acknowledged.

**The gate** is the design's, with three changes that came from thinking through how it could get stuck.

- A replica that is still behind its floor, and has no leader, asks again and keeps the lower answer. Otherwise a member that
  showed an uncommitted entry and then lost its disk could block elections for ever.
- A pre-vote is judged by its log alone. It binds nobody, and it is how a replica learns the term.
- Ratis ignores the vote of an empty member. The gate makes that vote safe and a failover may need it, so ours counts.

**Damage.** The first plan was to set the whole directory aside and rejoin empty. But one power cut can tear the last write
on all three at once, and that plan would then erase the group (`RecoveryBarrierTest.logsTornAtAllThreeAtOnceLoseOnlyWhatIsTorn`). So a
replica keeps its log up to the first bad entry. That is an old disk, which the gate already handles, and it is also right for a
lone replica. The price is one more reading of the log at each start. For the same reason a bad chunk of the archive is
fetched again by itself.

**Snapshots.** Ratis pushes a snapshot whole, from the start after any failure, and does not sync it. For an archive that keeps
everything that grows without end. Here the leader only says that entries are gone. The follower fetches the chunks that it lacks,
stops, drops its log and starts again by the ordinary path. An empty replica had 30 million verdicts in 1.4 to 2.8 s, in one JVM.
A journal's snapshot is taken at an *old* entry and holds only a position and perhaps a checkpoint, so the log itself is the
journal and no event is written twice.

**Found by reading Ratis 3.3.0**, and guarded against without having been seen in a run:

| it | so we |
| --- | --- |
| skips a linearizable read's check of the lead if nothing was committed since the last check | confirm every answer with an empty entry |
| acknowledges a repeated append that it has not synced yet | take requests one at a time, and check its flush index |
| syncs log files but not their directory, nor what a killed process left unsynced | sync both |
| shuts down after a pause of a minute | turn that off |

**Evidence.** `RandomFaultsTest` runs rounds under load. One replica lags, a second has its disk harmed (old, empty, bits flipped,
a file torn or missing), the third is killed or cut off, and the first two get a chance to elect a leader without it.

| | runs | result |
| --- | --- | --- |
| journal | 7 of 30 rounds | nothing lost |
| partition | 4 of 30 rounds, 3 of 12 | nothing lost or renumbered |
| journal, `-Dgate=false` | 4 | each lost acknowledged epochs (25 to 34), within 5 rounds |

These stop a store inside one JVM, so they lose no unsynced write: power loss is for the tests on real machines.

One test failure was real. With retention on, a chunk that came and went between two saved snapshots was never deleted. It showed
only on two cores, where the keeper falls behind.

## A term that cannot be saved

After all three disks of a journal had been full, nobody ever led it again. When Ratis cannot write a new term, its election thread
dies and the server stays a candidate. A replica now starts again through the gate when its term is ahead of the one on its disk.

Our first check (9d771ff) took the division's lock and believed one look. Ratis's election holds another lock, so 5 of 312 healthy
replicas restarted during one start-up, and in a fault test that kept a group from replacing a dead leader. Our second (b9e4e6f) waited for the
difference to last for seven checks running, about 1.2 s. That mistook a slow disk for a failed one, and at the worst moment: a term is saved just when a
leader has been lost, and a replica that restarts then waits at the gate for the lost one. `RandomFaultsTest` stopped so once on a busy machine. Competing for
the processor did not repeat it in 112 runs. Stalling every sync for up to 0.7 s, a fifth of the time, did in 5 of 32.

A longer wait would only move the threshold. Wrapping Ratis's storage would see the failure itself, but needs reflection, and a lone replica's first election
can come before the wrapper. So the check now asks whether anybody is still writing: it waits for the division's lock, and looks for the election's thread.
While the term is unsaved the replica also takes no entries and gives no votes, since Ratis would otherwise write the same file from two threads.
Under the same stalls, the failing seed then passed 40 runs of 40, and about 200 fresh seeds passed too.
