# Leaders under overload

**Problem.** With no fault at all, an unseen workload on 40 full machines made 678 changes of leader. Each discards a monitor, whose successor replays the journal on another full machine, so trouble fed on itself.
Of those, 420 were elections after a silence, all of leaders in processes under `nice -n 5`, whose replication threads waited nine seconds for each that they ran. Another 219 were hand-backs, 116 of them within 10 s.

It shows on one machine too. `tools/measure-recovery RUN --nodes 12 --rate 60000 --faults hogs:50@35 --until 120` has 17 cold processes on four cores, and adds 40 busy loops for 50 s. One run each, and no verdict was wrong.

| | changes of leader | delay: median; worst | acknowledgements, p99 | on time after the loops end |
| --- | --- | --- | --- | --- |
| `dacec842` | 74 | 48; 106 s | 42 s | not in the 35 s that were left |
| with all that is below | **0** | 8; 37 s | 14 s | 28 s |

Memory stayed within 4% of its start. The changes were not measured apart.
The fault check's `starve` then had two minutes of 40 busy loops on four cores, with the shorter wait for a frozen leader that is below. No term changed. But `status` sometimes said `no_leader`, since Ratis forgets a leader that is only slow. It now goes by the leader that is awaited.

On 40 overloaded machines, another unseen workload had 113 elections before, and 3 at `51b18092`, which has other changes too. Why those three were held was not looked into.

## Telling a starved leader from a dead one

| option | why or why not |
| --- | --- |
| a longer timeout for everybody | every lost machine would cost that much |
| a timeout that learns from the gaps between heartbeats | under overload a machine that is cut off would cost as much as the longest gap, and a pause would teach it to wait for the next pause |
| heartbeats from a thread of their own | kept, as the pulse below, but not enough: a collection stops every thread, and takes ten times as long on a full machine |
| a higher priority for that thread | needs privileges, and has the same flaw |
| **ask the leader's kernel** | chosen. It acknowledges a TCP segment however starved the process is. A machine that is cut off does not, and a process that was killed closes the connection |

A follower that has heard nothing for 400 ms sends a **pulse**, which the leader answers on its network thread. If no answer comes in 250 ms, `TCP_INFO` says whether the machine has acknowledged it.
If not, the follower stands at 650 ms as before, whatever the load. If so, it waits for 600 ms times the **slowdown**: one more than the time that a process's threads waited for a core over the time that they ran, in its worst of the last ten seconds.
That is at least 2 and at most 25, and at most 3 while its cores are 15% idle. A process tells its peers of it while it can. A frozen process gathers no waiting, so a pause does not look like starvation.

**A wrong guess.** We first went by the waiting alone, and took a process to have room if it waited under twice what it ran. But on 40 healthy machines that were 40% idle, threads waited three to six times as long as they ran, since all want a core when an epoch ends. No lead would ever have gone back.

**The price:** a process that is frozen on a machine that runs is replaced after 1.2 s and not 0.65, and after up to 3 s if that machine was full.
At first it had the whole wait, and the fault check's `pause` failed on four busy cores, with leaders replaced after 4 s, 6 s and not within 7. A starved process still gives a pulse now and then, so one that gives none now has a fifth of the wait, and at least 1.2 s.

Four more things ended a lead, and each now allows for the slowdown:

- Ratis steps down after 900 ms without a majority. It now waits as long as followers do, and `Succession` steps down at 900 ms if neither follower's machine is there.
- Ratis steps down after a pause of 1.2 s. Its one setting for that also keeps a former leader out of elections, so we stop its pause monitor.
- A leader that commits nothing for 3 s steps down, and a call gives up after as long.
- A sync of 100 ms counts as a slow disk, but on a full machine much of that is waiting for a core.

`nice` is gone. It [had shown no gain](irregular-workloads-on-machines.md), and it slowed the followers and stand-ins of the very nodes that it was to favour.

## Handing back, and stopping

The lead goes back to seat 0 only if that is warm and its slowdown is at most 3, or after a minute a quarter of the stand-in's.
That left two monitors in one process for good where all machines stayed full: `KafkaUnderFaultsTest` waited ten minutes in vain, at a load of 87 on 32 cores, with every verdict given. So a stand-in that keeps up also hands back after a minute, to a seat with at most twice its slowdown.
A restart used to skip the warm-up, since its replica sets await it. It still serves at once, and now warms up in the background, pausing while it has no room. If it has to lead meanwhile, real work warms it instead.
Warming up before serving was rejected: its sets would have two copies for a minute longer.

A process that is asked to stop first hands over what it leads, to a warm seat if there is one.

`tools/measure-recovery RUN --warm-up --nodes 4 --rate 40000` gave these worst delays, once each, with nine processes and their driver on four cores. A healthy second's was 0.33 s, and no verdict was wrong.

| what happened | worst delay |
| --- | --- |
| the busiest node's process, or a hub's, is asked to stop | 1.1 s each |
| the hub, or a quiet node, gets its lead back after warming up | 0.5 and 1.2 s |
| a restarted process warms up on the same four cores | 1.1 s |
| a process that leads two nodes is killed | 2.6 s |
| every process is killed | on time after 53 s: 20 to start nine JVMs, 13 to elect, 20 to catch up |

So the aims of 1 s for a planned restart and 45 s after a power cut were missed here. A handover itself takes 0.1 to 0.25 s, and the rest is the successor's replay. In that last row the processes that only follow were warming up too, and they now wait a minute. That was not measured again.
Reading and planning 5,000 rules is 1.7 s of a start's processor time, and no part of it stands out.

The log used to say "it heard no majority" of most handovers, since Ratis steps down a moment before it takes up the new term.

## A machine that is cut off

On 40 machines, the leads of one that was cut off moved within a second, but verdicts waited 4 s and more. Three things were changed, and none has been measured at that size.

- A new monitor's lease needs the control log. If the lost machine led that too, each hub waited 2 s before it called another seat. It now does after 250 ms without an acknowledgement.
- A hub that took over had to shake hands with most nodes. They now dial the standbys beforehand, one a second.
- When a site returned, handshakes took 8.8 cores for 15 s. After an absence a link now stays on TCP for 15 to 60 s before it agrees on keys for datagrams.

**Unexplained:** two nodes that were cut off together with their own hub gave no verdict for 19 s, though their leads moved at once. The fault check's `machine` makes that cut, and before these changes all was back in 3.5 s.
`Backoff` repeats a large grant after 1, 2, 4 and 8 s, which would fit, but we found no reason for one to be lost. A monitor now logs a lease that took over a second.

**Still failing:** `--scenario pause --sources http --nodes 4 --rate 200 --lean --seed 27000`, on four cores that were 100% busy, breaks `back-in-time` 201 times. It did 125 times at `dacec842`. The leaders were replaced after 1.3 to 2.6 s.

## The new scenarios

Each ran once, with the seed 1, on four cores of a busy machine, and with processes that had not warmed up.

| scenario | result |
| --- | --- |
| `machine` | held |
| `roll` | held. No ledger waited over 0.8 s, and the slowest verdict took 3.2 s, while the rules kept changing |
| `starve` | **failed** `on-time-again` and `undecided-in-time`, for 5,928 verdicts of the cluster's first 14 s, before the busy loops began. Fourteen cold processes and a stray measurement filled the cores. All else held, and in the spell after the overload no verdict waited over 0.6 s. It was not run again |

**Not built:** a scenario with hundreds of nodes and slow commits. The check gives each process a host of its own, at most 245, and four cores cannot start so many.
Overload was made with other programs beside a load that the cores could just take, and not by doubling the events. Throughput under it was not compared with the best.
