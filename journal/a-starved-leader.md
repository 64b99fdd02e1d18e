# A starved leader

## The problem

In [a run of 4,000 nodes](four-thousand-nodes.md#on-real-machines), a hub on a starved machine logged nothing for two minutes and kept its lead. It blamed the control log, and two nodes of its partition on that machine answered no `on epoch` rule.
The logs are lost, so nothing below proves what happened there. Each figure is one run, and no verdict of any was wrong.

**On real processes,** six nodes and three of the log ran Meridian on four cores, with 9,000 events a second and 5,000 rules. From second 30 to 90, a hub and two nodes shared one core with 40 busy loops, and the rest had the other three.
The hub did not stop, with or without the longer bursts of `Inbox`: six nodes never queue 1,024 packets. Dumps of its threads showed it at work. But the busiest node fell 32 s behind beside followers that had room, and kept its lead. It caught up within 5 s of the end.

**In the simulator,** a hub of 120 nodes and two of its nodes took 30 times as long for 22 s, by a throw-away patch. That is about seven times what the hub could do. It showed three defects, and the lead was a fourth.

| defect | what it would explain | now |
| --- | --- | --- |
| The hub's nodes sent it more packets than when it was well: each record, and every 0.7 s a probe and a reach, each alone. Its steps took 0.9, 1.1, 1.4, 1.8, 2.3, 3.0, 4.0, 5.4 and 14 s | nothing logged, and no answer to `status` | a log that is 2 s behind gets one packet in 0.7 s, and after 10 s one in 1.4 s |
| The other hubs took it for back after each step, and for silent 1.3 s later. Each time they cancelled all that they had asked its nodes, and asked again by the other way | a node that needs longer than that never answers, and only a slow node of that very partition | `SilentHubs`: after a relapse, it must be steady for 10 s |
| A hub that took over 5 s to log a grant had always used it up, and said that the control log did not answer | that message | it says so only if nothing more is granted |
| A leader whose replication works kept the lead, whatever its monitor did | the rest | `LeaderStrain` |

| the simulated hub | its longest step, s | worst delay, s | bytes an event | on time after the end |
| --- | --- | --- | --- | --- |
| before | 14 | 33 | 21.2 | not in 10 s |
| fewer packets | 1.2 | 8.6 | 15.5 | 9.3 s |
| and `SilentHubs` | 1.2 | 8.5 | 16.0 | 9.3 s |

**At 45 times, its steps still grow,** to 15 s, since the packets that are left cost more than it has. There `SilentHubs` cut the batches that were asked again from about 56 a second to 10, and changed no delay. Only a unit test shows the node that never answers.
The simulator charges a monitor for each packet, most of which a real process pays on its network thread, and it moves no lead.

**Wrong guesses.** Grants are not capped by a slow hub, since owners tell how far they have come. A slow hub did not take its peers for silent. We also meant to bound what a hub reads in a step, as a node's is. But its rounds would then begin with part of their input, and the packets cost the same.

## Giving the lead away

This rule was [later replaced](a-lead-moves-when-that-helps.md#a-starved-leader).

A leader hands over if all of these hold:

- For 20 s more than three quarters of its samples found its monitor or a lane at work, or a command that had waited 600 ms.
- Its usual [slowdown](leaders-under-overload.md) is at least 6, or one step has lasted a minute.
- A follower is warm and has **ample room**: a third of its cores idle. For a monitor that hangs, ordinary room will do.

Its machine may then have room just because the lead has gone. So it rests for a minute, doubling to 16, in which it is handed only a lead that must go. At first the rest barred those too, which a reader found.

| on the six nodes | leads moved after | worst delay |
| --- | --- | --- |
| before | never | 37 s |
| after 10 s, to a follower with ordinary room | 10 to 16 s; all on time 20 s after the loops began | 12 s |
| **after 20 s, to one with ample room** | 44 s for the hub and the busiest node; the other node kept its lead | 30 s |

Both left in the same second, so we take it that the followers' three cores were not a third idle until then. With the loops on all four cores and 20,000 events a second, the second row's rule changed no leader.

**That rule failed at full size.** With seed 90117 of `random`, which nearly fills every machine, it made 49 hand-overs, and 82 changes of leader against 17. Successors waited up to 13 s for leases, and machines that were a quarter idle filled up.
On Meridian it made 8, nearly all from machines whose hosts took a third of their time or more. From second 36 the 99th percentile was 0.8 to 2.3 s, against up to 6 s in a run without it, whose hosts took half as much.

Up to second 60 the first run's successors were 19 to 37% idle, and the second's 28 to 46%. By those samples, the present rule would have made about one of the 49, and three or more of the 8. That is an estimate, and the line is fitted to these two runs.

One such machine was 11 to 15% idle while its host took 39%, and at 15% it would have passed for having room. Stolen time now counts against idle time.

**Not covered:** a process that is frozen most of the time, or whose processor is merely slow, gathers no waiting. It keeps its lead unless a step lasts a minute. That was not run.

## Handing back one at a time

A fault check had six leads go back within a second, when the machine that they shared had had room for ten. Verdicts then took 8.5 s, with lanes starting too.
A stand-in that has had to wait for seat 0 now waits up to 4.8 s more, by its participant's number. That was not measured.
