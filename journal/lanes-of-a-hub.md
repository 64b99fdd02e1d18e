# Lanes of a hub

## The problem

A hub routed on the thread that also serves its partition, and the number of hubs is fixed for the life of a cluster. [At full size](faults-at-full-size.md#the-second-question), seed 90117 of `random`, whose rules search a group of 348, saturated all eight from the first second.
The simulator shows the same, with a median delay of 4.4 s after six seconds of load.

We took the cause to be the keys, and expected more routers to cure it. That was wrong. With 100 nodes, a router and a node traded 40 messages a second, however few keys those held. Each turn has a leg out and a leg back, and nodes whose saves were slow cause further rounds.
A node also sent each router 11 to 25 feeds in each turn. All of that is a cost for each node, which every further router has again.

## Options

Each row is one simulated run of that workload at full size: 400 nodes, 2 million events a second, 5,000 rules, 8 hubs, uneven saves, and 60 epochs. A thread's load is by the prices of `Capacity.MEASURED`.

| option | delay: median; 99%; worst, in ms | sampled verdicts over 500 ms | bytes an event | packets a second | busiest thread |
| --- | --- | --- | --- | --- | --- |
| as it was | 4,387; 7,899; 9,599 | 118,519 | 10.1, falling behind | 34,000 | over 1 |
| four routers at each hub, which divide the keys | 353; 1,210; 2,081 | 35,304 | 28.3 | 338,000 | 1.0 |
| **one router at each hub, whose sessions five threads divide by node** | 244; 579; 801 | 5,282 | 18.7 | 171,000 | 0.42 |

The last two had their lanes from the start, and gave the same 15,388,236 verdicts, by their checksum. These runs did not close their nodes, and the oracle judged only a sample. The first row's bytes are low because its rounds were seconds apart.

We built the second row first. With 100 nodes, two such routers took each from 0.65 of a core only to 0.39, for 28% more bytes. At full size each of four was still full, mostly with packets.
So a lane has both: **network threads** divide the cost for each node, and further lanes divide the keys if one thread cannot join them all.

Others were only weighed:

| option | why not |
| --- | --- |
| routers in processes of their own | each needs a lease, a place and an election, which a hub has already. It would also be the second row again |
| decode and encode in parallel within a step | that is about 40% of a hub's time, and each step would wait for its slowest part |
| the number of lanes as part of a version of the rules | a change takes five seconds and compiles every rule, and no answer depends on where it begins |

## The design

- **A lane's number fixes its keys.** Two lanes and four are six different participants. So a router never changes its share, a batch needs no note of how it was divided, and old lanes finish what they were asked.
- **A lane has its hub's seats and fencing token,** and starts when it is first written to. If one of its threads fails, the hub's monitor is replaced. So its failover is the hub's: owners forget its answers and ask again.
- **Nothing rests on agreement.** Each hub tells the others what its load needs, and its nodes the most that any needs. An operator's number is a record of the control log, which reaches hubs with the answers to their reports. Partitions, cursors and the owners of global rules stay as they are.
- **Late events** that one network thread hears of go through the router's thread to the others, ahead of any answer that follows from them.
- **The threads share the cache of keys,** under a lock, since a key that one node has spelt saves another's bytes. The simulator therefore runs one hub's threads in a fixed order.

## On other workloads

These have 100 nodes, 4 hubs, 500,000 events a second, 1,250 rules and 120 epochs. All but the first are seeds that nothing was tuned to. Hubs began without lanes, and took one within three seconds where they needed it. Each pair is without lanes, and then with them.

| workload | sampled verdicts over 500 ms | delay: median; worst, in ms | bytes an event, in the last second |
| --- | --- | --- | --- |
| `random` 90117 | 586, 414 | 242; 699 and 238; 699 | 8.5, 8.8 |
| `ads` 77101 | 50,938, 7,091 | 805; 3,087 and 351; 1,112 | 25.4, 21.1 |
| `random` 77103 | 54,911, 41,762 | 765; 2,229 and 632; 4,551 | 20.7, 29.1 |
| `orders` 77102 | 60, with no lane | 236; 576 | 12.9 |

The second in which lanes begin took twice the bytes, and the next few took 30 to 70% more. In `random` 77103 one node was full throughout, so **its worst delay doubled**, and it had not caught up when the run ended. Where hubs had been saturated, packets doubled, since rounds no longer took longer than they should.

In the simulator, 120 runs with 1,271 faults and lanes that kept changing held every invariant. On real processes, `ads` with 12 nodes gave exactly the 216,827 verdicts of `backtest`, while the lanes were set three times, one hub was killed and another was paused.

## What failed

- Lanes first doubled after a second and a half of load. A new lane is fed the past, which looked like load, so they doubled again at once. Further lanes now wait 15 s.
- They then needed 30 busy half-seconds in a row. An overloaded lane has steps of seconds and reports nothing between, so it never got help. They now go by the mean.

## What is left

- **This workload is still not on time,** since one verdict in a hundred takes over 579 ms. With 100 nodes and no saturated thread that figure is 489.
- **The simulator's prices flatter the joining thread.** It was charged 0.4 of a core, and took 0.6 to 1.0 on a machine that was overloaded. Half of that is answering open batches, about 100,000 times a second, mostly with silence.
- **The first lane begins under load.** Until their windows end, the hub's own batches keep their feeds, so nodes feed twice for some seconds. An instance that is stored for days at a group of up to eight keeps its first router's feed as long.
- **A cluster that restarts begins without lanes,** unless an operator has set them. `LanesTest` shows it, as **lanes-anew**.
- **A process still has one thread for its links,** which now has all the packets that the routers can take.

## Thousands of nodes

**A node still talks to every router, and a router to every node.** Network threads keep a thread's peers at 80 up to 640 nodes, but do not lessen the packets. At 40 a second for each pair, 4,000 nodes and 80 routers would send 12.8 million a second, for 20 million events.

To have each node talk only to its own hub was reckoned, and not built:

- Passing packets on unread saves no session. The headers, feeds and coverage of each pair remain, and they are the cost.
- Passing batches on merged does, but then each hub talks to all others. For each node that is 7 / 50 of a pair at 400 nodes, and 79 / 50 at 4,000, beside its own one. So messages would still grow by a factor of 2.3.
- Two stages in a square of hubs would hold that to about 1.2. But each key would be decoded and encoded three times, and each of four legs would wait twice more for company. At the 15 to 22 ms of [a relay](relaying-between-hubs.md), that is about 150 ms, and the table shows that there are none to spare.

So the rounds must become fewer first. A router could tell an owner of silence once for all its batches, as a settler does with a watermark, and a slow node's search need not start a round for all members.
