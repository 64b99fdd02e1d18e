# U10: a roll call before each command

**Problem.** `ServerTest.aLogThatIsPutBackOrEmptied…` failed now and then: a log that was put back lacked a verdict, and did not halt. The test waits until `control-position` of one process is newer than its copy.
With every save and every new leader printed, on two cores beside three busy loops, ten runs all passed, but showed the cause. A process had saved mark 6 when it stopped, while the log was at 8. After the restart it saved 8, which
the copy has. So the wait proved nothing, and the test passed only because stopping usually took longer than the next look.

The system was at fault all the same: a verdict that had been read was logged again. `PutBackLogTest` stops everything at once after the first verdict. Before the fix neither a whole log nor one partition halted in it.

The same second was what remained of [U10](u10-grants-that-hold-in-a-copy.md): a control log that had gone back made grants until a witness next looked.

| option, weighed but not built | why not |
| --- | --- |
| make the test wait longer | hides the window |
| show a verdict only once a witness has saved it | an fsync and a round trip for every verdict |
| only a control log that starts cold asks its witnesses | one that comes back with its memory does not start cold |
| ask every process at each command | thousands of calls a second among 400 nodes |

**Choice.** After each commit, and before anything is answered from it, two processes on other machines look at the log and save its mark. Grants are five seconds ahead, so verdicts do not wait for that, except a cluster's first and those of a leap.
The look comes after the commit, so a copy of the leader's memory can hand out only grants that the true history has too. A cold hub commits one command and waits until it is confirmed, so each start leaves a mark before any verdict.

`accept-loss` took the newest versions from any partition, even from one whose history had been undone, and so made its verdicts readable. Reports to a halted log now list the ids and notices of their versions, and it refuses if two disagree about an epoch.

**What went wrong on the way.** The confirmation for a cold hub at first waited for the usual once a second, while it held up a change whose time had run out. The simulator span at one instant.

## What no process can tell

Let S be any set of machines that may log a verdict while all others are unreachable. Some S short of all machines must exist, or one dead machine would stop every verdict. Take two runs that are the same until S is copied. In the first, S is cut off at that moment, which is legal,
and it must go on. In the second, the cluster goes on and changes its rules, and then S is put back with its memory and clocks, and cut off. Every process of S has the same state and gets the same messages in both, so it logs the same.
A larger quorum only makes S larger. For grants, S is the control log's machines, and for a grant that is already made it is the partition's.

Likewise, if every process stops before any outside the log has heard of a commit, and the log's disks go back to before it, all disks are as if the stop had come a moment sooner. Only a reader knows better, and its cursor is refused.

[promises.md](../../docs/promises.md#what-is-assumed) states these as assumptions. No test puts back a control log with its memory on real machines: `ControlServerTest` and `RollCallTest` check the two halves.

## After a move

A model found by reading that each replica chose its witnesses once, at its start. After `move`, those could be on the control log's own machines, though other machines were there. All processes still look once a second, so this only opened that second again. It was not shown on real processes.

The witnesses are now chosen for each command, from the newest deployment. That costs a few passes over the list of processes, which is not measured. `RollCallTest.aProcessThatMovesBesideTheControlLogIsNoLongerAWitness` fails if they are chosen once.
