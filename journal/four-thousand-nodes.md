# Four thousand nodes

## The problem

Ten times Meridian is 4,000 nodes. A trial at `2ac8620d` had found that five times the nodes send eighteen times the packets, that 4,000 did not fit in a simulator of 25 GB, and that `place` took 38 s. This page is about all but the routers.
Every figure is one run on four shared cores. No real cluster of this size was run for it.

## What grew, and what was done

| what | how we knew | now |
| --- | --- | --- |
| Every lease made a connection at every node | a simulated cluster held 16.6 million, in about 9 GB | a node keeps 9 bytes for a node that it only hears of |
| Every process had a link to the control log's first seat, and called it each second, or ten times a second after a power cut. Every close called all three seats | reading. The loss of that seat would send 4,000 handshakes to the next, ahead of the hubs' reports, whose grants last 5 s | [relays](#relays-for-the-control-log) |
| A monitor reported a count for each node and rule that it waits for, and one process gathered them all | reading | a cluster reports about 200,000 at most, the largest, and says "at least" |
| A process was found by a search of the list, so that checking a deployment was quadratic, in every process | a profile of `bench plan` | a map |
| Each seat of a journal was chosen among all processes | over half of that profile | among the best of each kind. The deployment of 4,000 nodes is the same as before |
| The rules were searched once for each node of a sample | half of a profile of `place` | once |
| A proxy of `status` that was slow, as it is while it shakes hands, had its squad asked directly | reading | it gets a second try |

Two suspects were wrong. The control log no longer compared its roster for each call. And a node's process hardly grows: idle under 5,000 rules, it keeps 17.4 MB alive in a deployment of 400 nodes and 21.6 MB in one of 4,000, with 220 to 230 MB resident and the same processor time.
In a loaded cluster of six nodes with 2,000 events a second each, a node's process took 0.25 to 0.29 cores and at most 285 MiB.

### Relays for the control log

With over 200 nodes, a node's process calls a process of its own partition, or of the next if those are away. That relay passes the call on. It is left if it does not answer, or reaches no seat for ten looks. It answers a routine look itself, if its own witness has lately saved the position that is shown. The control log's callers are then the log's processes alone.

Every process must still be able to halt a control log that has gone back. So a position that the relay has not seen is always passed on, and so is the first look after a start. A relay hands out only its own positions, which it goes on showing. News takes up to a second longer.

| option | why not |
| --- | --- |
| Look less often, and at a seat chosen by name | each seat keeps 1,400 links, and its loss still costs as many handshakes |
| Let the relay keep the last answers that it passed on | an answer to one node does not show that the log has what another has seen, so a node could move on to a forked history |
| Call the control log directly when relays fail | at a start they all fail, which is the storm that was to be avoided |

### Every node still hears every lease

We weighed telling a node only of the peers that it has asked about. Its first message to any other would then go to a replica that no longer leads, or wait for a greeting to all three. A lease is a few bytes, so a machine of 20 nodes that fails every ten seconds costs a node some tens of bytes a second, beside 7,000. It was left.

## The simulator

Meridian with 5,000 rules and 500 events a second for each node, at `4cf6eb90`, in a heap of 20 GB. Every verdict was right. The steady part is one second long. The last column had a patch for 100 nodes to a partition, since `simulate` has no such option.

| nodes; partitions | 400; 8 | 4,000; 80 | 4,000; 40 |
| --- | --- | --- | --- |
| bytes an event | 11.8 | 18.8 | 14.0 |
| of which between hubs | 1.0 | 8.0 | 3.1 |
| packets for 100 events | 11.2 | 20.1 | 13.3 |
| microseconds of work an event, as charged | 23.7 | 37.5 | 27.1 |
| the busiest hub, in cores | 0.24 | 0.61 | 0.65 |
| the median node: messages a second; links | 45; 2 | 45; 2 | 45; 2 |
| delay: 99.9% within, ms | 529 | 516 | 516 |

With 2,000 events a second for each node, 400 nodes took 5.5 bytes an event. Four thousand took 7.8 in their third second, and then stalled in a heap of 31 GB. A run at 1,000 was ended by the system for want of memory.

### Fewer partitions

All that grows is between hubs. Every two trade about 60 packets a second, at any rate, and each owner of an `on epoch` rule asks all 3,840 regions. So `--partitions` can now ask for fewer than usual. With 40, bytes, packets and work for an event grow by under a fifth from 400 nodes to 4,000.
The default stays, since a hub then logs the verdicts of twice as many nodes, and that was not tried on real machines.

## One machine is away

Five nodes ran on five machines in three sites, and the one with the control log's leader was paused. Then the same ran with local journals, and that machine was killed.

| | before | now |
| --- | --- | --- |
| verdicts that do not need it | all, and right | the same |
| trimming | not looked at | goes on, with either kind of journal |
| `rules apply`, while it is paused | 18 to 28 s. Each of five requests waited 2.5 s for the same seat, and so did each look at the cluster | 7 to 11 s, beside a second cluster on the same cores. Seats are asked side by side, and a process that has just timed out is awaited for half a second |
| a rule that reads an added field, while a local journal that it cannot read is away | refused | applied |
| a backup | whole, in 8 s. With local journals it needs that machine, and is partial after 29 s | the same |

## The commands

The deployment had about 4,100 processes on 200 machines. Mocks with no TLS, 40 ms away, answered for all but a few. A silent one took the connection and never answered, which is the slowest case.

| | seconds |
| --- | --- |
| `place` | 9.5, most of it for certificates |
| `rules apply`, with 5,000 rules | 7 |
| `status`: all well; a machine silent; a site silent | 3.0; 5.4; 8.0, of which over 2 start the command |
| the same, asked again | 2.6; 3.5; 4.0. Before silence was remembered: 3.3; 7.5; 8.2 |
| the overview, which is all that the alerter asks for stalls | 0.3; 1.5; 2.1. Before: 0.4; 4.9; 6.1 |
| the console draws 4,000 nodes | 1.0 |

With a site away `status` has 51 lines: it names machines, not their processes, and monitors that stop for one reason together. The shipped Alertmanager routes make one page of all stalled nodes.

## What would give way next

1. **Rules of `on epoch` over a large group.** Each owner's work grows with the group, whatever the number of hubs: about 0.4 cores at 4,000 nodes, so one thread is full near 8,000. A hub would have to answer for all its nodes with one watermark.
2. **Pairs of hubs**, as above.
3. **The loss of a hub.** The others then ask its nodes directly, so each of those shakes hands with every hub. Beyond 32 hubs nothing is dialled ahead.
4. **The fixed cost of a process.** A quarter of a core is mostly spent however few the events, so 4,000 need a thousand cores.
5. **The busiest region.** At 8,000,000 events a second it has 108,000, and its monitor was charged 0.8 to 0.9 cores.
6. **Files.** The deployment has 1.4 MB, every process holds it, and the API takes at most 4 MiB of it, which is 11,000 nodes. A backup, `lose-site` and `accept-loss` connect to every process.

## On real machines

The simulator could not hold 4,000 nodes at 2,000 events a second, and has no links, relays or starts. **Do 4,120 real processes start and give every verdict, also while machines die, and how much do bytes, messages and processor time for an event grow from 400 nodes?**
At three processes to a core, which is the most that still warms up, that takes 176 machines of eight cores, and 22 for the drivers. The 400 nodes get a tenth of that.
Placement would have put over 24 processes on some, so we took 184 and 23, and held them for ten minutes.

**They start and run, but one hub stopped, and 1% of the verdicts had not come when the drivers gave up.** Each column is one run of Meridian at `dc7faed5`, with seed 90311, 2,000 events a second at each node, 5,000 rules, and no delay between the four sites.
The healthy part is seconds 30 to 49. In the large run, four machines lost their power from second 70 on, ten seconds apart, and each was started again after 13 s.

| nodes; partitions | 400; 8 | 4,000; 40 | target |
| --- | --- | --- | --- |
| all processes answer after | 149 s | about 180 s | |
| healthy: cores for a million events a second | 77 | 95 | 96 |
| healthy: bytes an event | 5.4 | 7.9 | 6.8 |
| messages, over the whole run | 6.3% | 9.5%, with the faults | 7.9% |
| healthy: median delay | 0.23 s | 0.29 s | |
| healthy: the 99th percentile | 0.4 to 2.2 s | 30 to 50 s | 99.9% under 0.5 s |
| verdicts mistaken, repeated or extra | 0 of 122,089,530 | 0 of 2,031,828,461 | 0 |
| verdicts still owed | 0 | 19,964,348 | 0 |

The large run's costs are a little low, since some of its work was not done. Its deployment is not the default, which has 80 partitions.

**The hub.** It led partition 27 from a machine whose host took up to 30% of its time, and whose threads waited ten times as long as they ran. It logged nothing from about second 55, before any machine was killed, until the end, two minutes later.
Two nodes on that machine, both of that partition, answered no `on epoch` rule at all, so every hub's such rules waited. The hub said that the control log did not answer, though no other hub did, and its monitor did not answer `status`. It kept its lead. We have no dump of its threads.

By reading: the control log's answers and the questions of `status` wait in one queue with packets, which holds up to 128 MiB, and a step was followed by at most 1,024 of them. With slow steps the queue then grows until all in it is stale, and what is sent again keeps it so.
A monitor now takes from its queue for as long as its last step took. **That this was the cause is a guess.** It does not explain the two nodes, and the run has not been repeated.
[Later work](a-starved-leader.md) found four other defects that would explain all of it.
The run was [repeated after 0.3.0](faults-after-0-3-0.md#4000-nodes), and gave every verdict.
