# A router that is behind

## The problem

Rules that search a group of hundreds collapsed at full size, and the backlog did not drain once the load had ended. A model's review found that nearly every reaction of a router to lateness added to its work. [The owners' side](a-window-for-searches.md) has its own page.

- A step visited every batch that was due by the newest epoch, with each leg and laggard, and the backlog got 2,048 rows a step. On real machines with a few very late nodes, that was 68% of a hub's thread, and almost no visit led to an answer.
- A hub stopped reading, even feeds and cancellations, once 524,288 rows were queued.
- Fed keys had 5% of the heap, which lasts 34 s of `random` 91006 at full size. From then on each older row went to every member. That was 55% of the lanes' time, and it is why those runs broke down near second 30.
- A feed was judged by the rows that had been routed, so a slow router dropped it.
- Each batch took each member's close from each of its legs, and then worked out its coverage for each member and leg. A fed state sorted all members' resets into the history of each key.

The simulator hid most of this, since it did not count members, legs or gaps as work. It now does.

## The design

| Part | What it does |
| --- | --- |
| `BacklogShare` | A backlog has all the time that rounds leave, and at least half. Its steps are sized by how long the last one took. A round's answers go in bounded steps, and see only what their groups have published. |
| `Agenda`, `Group` | A fed group notes which epochs its members have passed, and a round visits only the batches that are due in those. A forwarded group wakes its own readers of the nodes that moved. |
| `Closes` | One list for a router. A batch notes how far it has read, and one that ends before the first close reads nothing. |
| `Flow`, `OldestAsked` | Keys stay until the latest owner has come to them. While an owner is late, they may take half of the room that batches do not need. A feed is not judged while its searches are queued or late. |
| `Flows` | When room is short, the oldest keys of all flows go first. The largest flow used to, and that could be a state's present keys. |
| `PastFeeds`, `Pass` | A late search that is older than the kept keys waits for a feed with a last epoch. The earliest go first, a pass is as long as fits and has been paid for, and it stays for its owners' next searches. Late means [behind most members](bugs/passes-waited-for-a-ledger-that-sealed-ahead.md). |
| `Rendezvous.windUp` | A router that lanes have replaced stops taking feeds as soon as its owners have left. Each member stops once it has passed the last window, and those rows do not count toward more lanes. |
| `Admission` | [A full router](bugs/a-full-router-starves-new-questions.md) takes guests. |

## What each change gains

All are single simulated runs of `random` 91006, with every verdict's checksum right. Work is counted, so it repeats.

| Change | Run | Before | After |
| --- | --- | --- | --- |
| sharing out time | 100 nodes at 0.2 cores, all slowed for 14 s: the median and the worst delay | 19.1 and 31.5 s | 15.8 and 27.0 s |
| closes, and visits | the same, with the owners' window: the worst delay | 27.9 s | 28.0 s |
| | 32 members: the work of 100 late batches after all have closed | 1.5 times that before the closes | under 1.1 times |
| | the work of 20 epochs once a member has been away for 370, against 50 | 3.4 times | under 1.5 times |
| resets of states | the same 100 batches, about a state | 1.6 times | under 1.1 times |

The last three rows are from `LateSearchesTest`. They grow with the group, and with the members that are late.

For the feeds, one of four hubs with 60 nodes was paused for 40 s. The figures are that hub's, for the whole run. Its usual 36 s of keys take about 5 MB.

| Design | Room for keys | Rows fed | Rows forwarded | Work | Worst delay |
| --- | --- | --- | --- | --- | --- |
| forward what is too old | 1.5 MB | 243,000 | 1,474,000 | 1,071,000 | 47.6 s |
| one pass at a time, in order of arrival | 1.5 MB | 1,745,000 | 162,000 | 876,000 | 47.6 s |
| the same | 4 MB | 1,100,000 | 82,000 | 628,000 | 48.1 s |
| the same, with 7/8 of the room for passes | 4 MB | 1,182,000 | 99,000 | 663,000 | 47.8 s |
| the same, with a second between passes | 1.5 MB | 1,527,000 | 145,000 | 819,000 | 62.3 s |
| and with receipts for searches that wait | 1.5 MB | 648,000 | 132,000 | 617,000 | 52.7 s |
| **as it is** | 1.8 MB, and 4.8 lent | 140,000 | 14,000 | 324,000 | 45.4 s |
| the same with nothing lent | 1.5 MB | 1,361,000 | 174,000 | 836,000 | 55.7 s |

The last row but one has the shares of a heap of about 3 GiB at full size. A forwarded row is priced at two fed ones here, and costs more like four.

To keep feeds while new batches queue, and not only a backlog, took the rows that a router forwards from 1.2 for each that it routes to 0.35. That was with 120 nodes, and hubs that had a fifth of their time. Their whole work fell by only 1%.

## At full size

These are single runs of `random` 91006, on 320 cores. Each has the changes of the owners and members of its time too.

| Routers | Verdicts of 247 million | The lanes' time |
| --- | --- | --- |
| sharing out time | 78 million, when the drivers gave up | 55% forwarding, and later 27% trimming states |
| with the first passes | 85 million | 65% decoding feeds |
| keeping keys for the latest owner | all but 147,000, when one driver gave up. The typical one took 26 s | half for feeds. Former routers were still fed, since one member was behind |
| with `windUp` | all, and all right, 78 s after the load's end. The typical one took 47 s | one lane, whose router ran for 0.56 of a core and waited for 0.28. Three fifths of it was answering, half of that lists of late members |

The last run had worse machines, with 21 changes of leader against 7, so it does not show what `windUp` gains in time. Bytes fell from 65 to 44 an event. A prefetch before spelt keys are remembered came with it, and took that from 6 to 10% of the lanes' time to under 6%.

**The target of 15 s is missed.** Hubs do about half of what this workload needs, on machines where their threads wait for a core about as long as they run. A lane that is held back by its owners' windows also stays below the rate of rows that would give it a second one.

## What failed

- **The first passes thrashed at full size.** We reasoned that a pass needs no room, since its searches are in place first. But an owner asks only 22 epochs at a time, and their windows span 130. So each slice of each cluster of owners had its own pass, and lanes spent 65% of their time decoding feeds. The small tests had one owner, and missed it.
- **A bounded feed lost its partition.** Keys of short windows are sent as prefixes, and a feed's key is its partition. Members fed all keys, which gave right answers at four times the cost. `CrowdTest` guards that.
- **A feed that was kept for 30 s after any sign of lateness** kept the routers of former lanes fed for that long, just when the hub could least afford it. It is now kept while the signs last.
- **A debt for a pass that had not paid** sent a quarter of a backlog to every member. Only what a state must first tell of its keys now counts against the next.
- **Fewer rounds while most batches are overdue.** With rests of 100 and 250 ms, overloaded hubs drained in 38.6 and 40.5 s, against 37.5. Their rounds are rare already.

## What was not built

- **One coverage for all batches, told once to each owner.** In a healthy run with 400 nodes, three of four visits send an answer, most batches are due in every epoch, and many have a match. So when healthy, a watermark could spare at most about half of a part that is a third of a router's time. It would need a coverage that names early nodes too, which is also what [many laggards](bugs/laggards-delayed-other-rules.md#still-open) lack.
- **A pass that slides.** With room for less than one window of keys, each slice is still fed its whole window: the last row above. A pass that fed only as far as owners have asked would need room for the look-back alone.
- **A cheaper healthy row.** With 150,000 events a second for a hub, over half of its time is in sessions and codecs, and no method has a tenth. Two rows in five read fields, and so cost a question to a member.
