# Faults and overload at full size

## The first question

At `2ac8620d` an unseen workload collapsed on 40 machines with no fault, and Meridian after a site's absence. Since then the control log batches its notes, processes warm up in three sites, and a backlog returns through the live path.
One machine cannot hold 424 processes under this load, nor starve them as forty full machines do. So: **which collapses are left at `dacec842`, and where does the processor time go when they happen?**
One run of each workload on the same 40 machines of five cores, with eight more for the drivers, answers it. It is also the figure that later runs are held against.

The machines were in four sites 40 ms apart, with packets of 1,500 bytes, TLS, and the default `sites` journals. Their tunnels took 20 of the 200 cores, and their hosts took up to 44% of a machine. So single runs differ much.

**Meridian gave every verdict rightly, and came back from each fault, but slowly.** It had seed 90211, and 1,112,915,697 verdicts in 224 s. It took 95 cores, and its copies 56 bytes an event.

| second | fault | what followed |
| --- | --- | --- |
| 24 to 68 | none | a median of 0.37 s, and up to 7.9 s behind a settler whose host took 44% of its machine |
| 69 to 84 | the busiest node's machine is cut off | its leads moved in 1 s, but others waited 4 s, and it stayed 8 to 12 s behind |
| 104 to 119 | so is the machine of a hub and of the control log's leader | 10 to 15 s for all, and 19 s for two of its nodes |
| 139 to 154 | a site is away | handshakes then took 8.8 cores, and 100 elections followed. The worst delay was 72 s, and it was as before 58 s after the return |

**The unseen workload stopped for good.** It was seed 90117 of `random`, whose rules search a group of 348 nodes. With no fault, its hubs were 85% busy after 30 s, and no verdict came after the 48th second. There were 113 elections.

- A hub spent 85% of its time in `Legs.late`. For each of 31,000 open batches, in every round, it merged the lists of late members in a tree, and it held five million entries of such lists. The slower it was, the more were late.
- The busiest owner spent all its time parking instances, with a tree of the 348 members for each.

The simulator had missed both, since neither was counted as work. [Many laggards](many-laggards.md) has the hub's cure.

## The second question

Hubs and owners now do bounded work for laggards, starved leaders keep their lead, and the index has no cliff. **Does the unseen workload keep up now, and if not, what gives way next?**
The simulator could not make 348 members lag as full machines do, so it takes one more run of that workload on the same machines.

**It no longer stops, but it does not keep up.** At `51b18092` there were 3 elections. All eight hubs were 60 to 94% busy from the first seconds, and waited for a core the rest of the time.
One driver got its verdicts at full speed for 24 s, and then at a third of it or less, and a quarter were still owed 100 s after the load. They were not checked.

- Starved nodes were silent for seconds, so they passed for absent, and hubs again spent 70% of their time on lists of them.
- From the 30th second, rules with no deadline opened links from every member to their keepers. Handshakes took 13 cores, and bytes doubled.
- From the 60th, quiet nodes' monitors took 95 cores, against 38 at first. We have no profile of that.

## The third question

Hubs now name few nodes throughout an overload, a backlog stays out of the store, one gate slows ledgers, copies are packed, and thin flows use one hub. **Which of the targets for faults and overload hold on separate machines, and what are the bytes?**
It takes two runs of Meridian, since the faults must not overlap, and one of the unseen workload.

Only one of them was made: Meridian at `299ac1fe`, with seed 90214, for 254 s. **Its bytes fell, and a cut machine costs less, but no target for faults was met.**

| | `dacec842` | `299ac1fe` | target |
| --- | --- | --- | --- |
| monitoring bytes an event, between faults | 4.9 to 5.3 | 4.0 to 4.2 | 3.4 |
| messages, over the whole run | 4.6% | 2.7% | 2% |
| copies: bytes an event; against a lean collector | 56; 2.36 | 26; 1.09 | 1.3 |
| total share, over the whole run | 125% | 60% | 60% |
| cores, between faults | 85 to 95 | 86 to 96 | 45 |
| healthy: median delay, and the worst | 0.32 to 0.46 s; 7.9 s | 0.34 to 0.48 s; 12 s | 0.5 s |
| the busiest node's machine is cut off: worst delay | 12 s | 7.4 s, and 3.6 after its return | 2 s |
| a hub's machine is cut off | 19 s | 4.6 s | 2 s |
| a site is away for 15 s: until it is as before | 58 s | not within 45 s | 10 s |
| every machine loses its power | not run | the first verdicts after 65 s, and the median was 35 s when the load ended, at 72 s | on time at 45 s |

Each is one run, on other machines, and the second's shares include a minute in which nothing was saved. The worst healthy delays came in the first ten seconds at the full rate. From second 99 to 117 the 99th percentile was 0.6 to 1.1 s.

- No verdict was mistaken or repeated, of 1,268,912,996. **Two drivers gave up two minutes after the load, with 5,696 still owed.** Some 40 s later `status` said that every instance had its verdict, and `explain` found the two that we looked up in the log, as `met`. The others were not checked.
- **One owner, r011, gave no verdict for some instances from second 126, during the site's absence, until 200 s later, after the power cut.** Its own machine was in another site, and it kept its lead. We suspected the relays between hubs, but [it was the last in a queue](the-owner-that-seemed-stuck.md).
- After the site's return, handshakes again took 10 cores. They have since been [made cheaper](cheaper-handshakes.md).
- After the power cut processes listened after about 50 s, and monitors then waited up to 22 s for their leases.

The unseen workload, a minute's absence, a surge, a rolling restart and an overload have not been run on these machines since. In the simulator, that workload with 120 nodes and hubs 2.5 times overloaded had a cliff at second 51 at `c2210e92`, with 46,000 verdicts still owed at the end.
At `c534ec33` its bytes stayed level, its worst delay was 43 s, and every verdict was right.

## The fourth question

Hubs now have [lanes](lanes-of-a-hub.md), and the simulator says that seed 90117 of `random` then keeps up. It flatters the joining thread, and does not have a process's one thread for links. **Does it keep up on the same 40 machines?**

**No.** At `9d18a72a` the machines were 90% busy from the first seconds: nodes' monitors took 47 cores, the rest of their processes 68, the hubs' processes 24, and the machines' own services 21.
Each hub took a lane after 2 s, and a second after 17. That doubled every node's packets on machines that had no room, and within five seconds one driver's verdicts fell from 330,000 a second to 130,000.
From the 30th second handshakes with keepers took 7 cores and the collectors 18, and from the 66th the hubs' leaders were replaced, ten times in all. We stopped it after 130 s with most verdicts owed, and checked none.

So a hub now takes further lanes only while its machine has room, and one for every three cores.

## The fifth question

**Does that workload keep up if hubs keep to one lane?** The same machines can say, in one run.

**For half a minute.** At `c68ac007` each hub kept to one lane, and that driver got 330,000 verdicts a second until the 30th, with the machines at 160 cores of 200. We have no delays, since the run did not finish.
Then the rules with no deadline turned to their keepers. Handshakes took 9 cores and the collectors 15, the bytes rose by half, and the driver's verdicts fell to 55,000 a second, where they stayed for a minute after the load. We stopped it there, and checked none.
So the keepers are next: each member of the group opens a link to each of them, and feeds it what it already feeds a router.
