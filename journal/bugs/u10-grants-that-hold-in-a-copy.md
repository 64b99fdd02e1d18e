# U10 again: grants that hold in a copy

**Problem.** The control log granted a minute of epochs, and a change of rules had the partitions give back what they had not used. A partition that was copied before that, and put back with its memory,
still held the whole minute. `GrantTest.norDoesOneThatIsPutBackWithItsMemoryAndItsNode` showed it logging `met` for epochs whose rules said `broken`, in all three of its cases. The first release did not have this fault.

**Why something had to go.** Such a partition cannot tell a control log that is away from one that has since made a change. So these cannot all hold: it is never wrong, it goes on for long without the control log, and a change starts soon.
Giving back also lets a change start at an idle cluster's very next epoch, and that is wrong for a copy that was made while the cluster was busy.

| option, weighed but not built | why not |
| --- | --- |
| a grant that expires by the clock | the clock comes back with the memory |
| a short firm grant, and a long one to use while the control log is silent | still wrong if the restored machines are cut off from it |
| a long grant that is never given back | every change would start a minute late |
| the other partitions vouch while the control log is away | sound, and would keep the minute. It needs messages between hubs and the old promises again, for a case that takes two failures |

**Choice.** Grants reach five to six seconds ahead and are never given back, as the first release's promises were, but they need one majority and not every partition. `grant.pml` now copies and restores a partition at any moment.
It holds in 404,018 states, and fails if epochs are given back.

**Cost.** Without the control log's majority verdicts stop after 5 s, where they went on for 50. On an idle cluster a change starts up to 60 epochs on, as in the first release. A partition logs a grant each second, and the first epoch waits for one.

**What went wrong on the way.** With nothing wanted before the first epoch, a partition had no grant at all, and so never answered the announcement of a change. It now gets an empty one. And a hub told itself of its own first epoch only when
the record was overdue, which made rules of `on epoch` 950 ms late in the healthy simulation. Every owner now says so with its first record.

**Tests that pinned the old trade** were replaced: the control log is away for 4 s and not 40, an idle change starts within 60 epochs and not at the next, and a cut lies 50 epochs on and not 580. Two tests of restores and one of the heap
needed another set-up to reach the same state.

**Still open.** The control log's own machines can be put back too, and partition 0 shares them. It then grants what it likes until another process reaches it, which takes about a second unless it is cut off. To close that, each grant would have to be
seen by a majority of all machines, or by every partition. The first makes verdicts depend on how many nodes are up, and the second is P22.

## Reads that went by a replica that was behind

A read named a loss, or was refused for a halt, by what its process had last heard from any replica of the control log. One that was cut off could say either for as long as it liked.
The partition that serves a read knows its own cut, so it now tells it, and a read that follows ends if a partition joins with a loss that the header did not name. A halt is believed only after a barrier through the leader,
and so is its end: a follower that had missed the halt could take it back. A halt had been recognised by the words "has halted" in a refusal. It is now a type, and a header between processes.
