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
