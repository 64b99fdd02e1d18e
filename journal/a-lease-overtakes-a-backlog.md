# A lease overtakes a backlog

## The problem

[At full size](faults-after-0-3-0.md), a site came back after 15 s, and four new monitors then waited 16 to 18 s for their leases. Two were settlers, so every partition's verdicts waited too.
Their hub's host took a third to two thirds of its machine, and each thread there waited ten to thirty times as long as it ran. The hub granted no lease at all for 16 s.

A model read the logs and the code. That run logged nothing that tells a slow state machine from a slow hub, so the cause is inferred. A lease took these steps in a row:

| step | it waited for |
| --- | --- |
| the control log vouches for the partition | the end of the round that an earlier request had begun, and then its own |
| the partition has logged all that the control log has said | a command. A grant of epochs is renewed each second, so a log that takes longer nearly always has one on its way |
| the request is logged | another command |

Each command queued behind up to 16 MiB of records, which is over a minute's worth at full size. And the return of a site brings 15 s of them at once.

## Options

| option | outcome |
| --- | --- |
| apply a request out of turn | impossible: replicas must agree, and the pending set must have all earlier records |
| a smaller fixed room in the log | not built. A starved machine needs about 128 KiB, and one verdict's evidence can be 2 MiB |
| hold records while a command is over a second old | not built. That throttles a log whose disks are slow, where commands do not wait for each other |
| a thread of its own for the log's server | not built: its messages share packets with the sessions |
| **give the log what its state machine applies in a second** | chosen |

`Pace` times the state machine by the clock, so a wait for a core counts and a slow commit does not. Records beyond that wait at the hub, in the room that they had before. Requests for leases and the control log's terms pass them.
The notice that a change is coming does not, since it ends the grant at the epochs that are logged.

A lease no longer waits for a grant that merely follows the partition's own. That grant is ahead of it in the log, so a partition that it halts gives no lease. And a new round begins in place of each repeated call to the control log.

## A hub whose steps are long

The log's server acted only at the end of a hub's step, so the request, the control log's answer and the log's reply each waited out up to two. A new hub on a full machine took 3 to 5 s for leases in the same run.
Now a step in which a lease has got on is for the log alone, though never two running. To bound every step was [rejected before](a-starved-leader.md), since rounds would begin with part of their input.

## Each change by itself

`LeaseBehindABacklogTest` and `LeaseAtABusyHubTest` have one case for each, in the simulator, which repeats exactly.

| a new monitor's wait for its lease | before | now |
| --- | --- | --- |
| the state machine has a backlog of about 15 s | 14.9 s | 2.2 s |
| each commit takes 2 s | 2.8 s, in the first try that was over the limit | under 2.3 s |
| the control log's answer takes 1 s, and another node has just asked | 2.0 s | under 1.4 s |
| the hub has far more searches than time: the mean and the worst of six | 3.7 and 10.3 s | 2.5 and 5.4 s |

## Cost

A log whose commits take L seconds, and L is over one, carries at most one Lth of what its state machine could apply. A burst of large evidence may take a second commit. Records that a request overtakes are fenced if they are its predecessor's, and their instances are judged again.

A hub now logs a command that took over a second, with how much of that was in the log and how much in its own inbox.
