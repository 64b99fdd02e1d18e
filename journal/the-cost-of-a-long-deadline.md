# What a long deadline costs on the wire

## The problem

A rule that searched a group sent five times the bytes with a deadline of 61 s as with one of 59 s, and about twice at one node (P202). From 600 epochs on, instances go to the store at an age of 30 s.
To keep them in the heap for longer would only have moved the cliff.

All figures are from `simulate --folder --cores Infinity`, one run each, in bytes an event with IP headers. The rule is `always[0,D] not recall(id == s.id)`, ids are random uuids, and 1% of the events are recalls.
"Steady" is the last 30 s of 95 to 200, when instances are opened, stored and met at the same rate. There are four hubs.

## The account

At a group of 24 nodes with 100 events a second each, 590 epochs cost 44.5 and 610 cost 232. The first column was measured by kind of link, and its split by cause is reckoned from the code.

| link | before | cause |
| --- | --- | --- |
| node to node | 149 | 16 keepers each heard from every member and told every owner, in 107 messages a second for each node, and news listed every member that differed. Each instance went to two keepers with a key of 12 bytes |
| node to hub | 49, against 30 | both keepers asked the hubs about each new row's past, with its whole key |

So there were two costs. Packets grew with keepers times nodes, whatever the load. And each key travelled five times.

## What was built

| change | why it is sound | gain |
| --- | --- | --- |
| **A group begins with one share**, unless its cluster has over four hubs. A keeper that gets 17,000 rows a second, holds 33 million, or meets a busy key asks its owners to divide later instances, into up to 8 | a row never moves. The old keepers rest when their last row has ended | an eighth of the packets |
| **Silence is told only at a deadline**, which the owner names in `Due`, and once in 100 epochs | silence that is not told proves nothing. A session that has had no `Due` tells all | with a deadline of a day, 53 where one of 61 s takes 58 |
| **Members that are level are told as one epoch** | a frontier may say less than is known, if it covers every match that was sent | news has 12 bytes at 24 nodes, and no longer grows with the group |
| **A keeper remembers 40 s of fed keys**, and asks about a new row's past only if its key is among them | it knows for which epochs of each member it has them all. Otherwise it asks, as before | about 17, at node to hub |
| **A row that waits for one match has only 40 bits of its key.** Its matches carry a witness of 64 bits | the owner verifies each. After a false one it says `Mistaken`, so that the row stays | 24 became 10.2 |
| **Few instances are copied in runs of 10 s** | they go early, never late | a tenth of the batches |
| those six together | | **232 became 68** |
| the second keeper is fed every 420 ms, and `Saved` goes once in a heartbeat | it matters only while the first is away | 68 became 66.5 |
| members tell of silence in the same epochs | | 66.5 became 57.7: news fell from 277 to 127 a second, and records with it |
| the live path sends a node a prefix for a lasting window, as it did for an endless one | its session verifies those | at a node, the live question takes 2.7 bytes where it took 12 |

The first six were built together, so their single gains are read from the counts of frames and not from runs without them.

## Results

| workload, steady | old core, 610 | 590 | 610, before | 610, now | now / 590 |
| --- | --- | --- | --- | --- | --- |
| one node of 24, 100 a second each | 27.6 | 24.4 | not run | **22.3** | 0.9 |
| a group of 24 | 44.4 | 44.5 | 232 | **57.7** | 1.3 |
| the same, with a deadline of a day, before any is due | | | | 53.2 | 1.2 |
| a group of 128, 20 a second each | | 150 | | 195 | 1.3 |
| a group of 12, 1,000 a second each | | 15.3 | | 25.9 | **1.7** |
| a group of 4 among 24 | 48.1 | 44.4 | | 79.0 | **1.8** |
| the node that each event names, among 24 | 51.0 | 61.3 | 270 | 135 | **2.2** |
| a group of 24, where each hold is matched after 0 to 59 s | 69.7 | 45.8 | 277 | 109 | **2.4** |

Where the old core was run, the checksums of the verdicts agree. The slowest verdict took 352 ms. **The aims were 1.5 times, and no more than the old core. Only the first row meets both.** `LastingTrafficTest` shows a small group, as **stored-bytes**.

## What is left, and why

- A stored instance must be told to each node that stores it: 5.1 bytes for each of two keepers, or for each member of a small group. The old core stored nothing. That is nearly all of the excess at 1,000 events a second.
- Members feed whole keys to both keepers, and a match of a prefix carries 8 bytes. So instances that are matched late cost the most.
- Two nodes that share few instances trade a packet for each deadline or match, where the live path shares the hubs' packets. Each such pair also has a heartbeat, which is still nodes squared, though once in 10 s where news came ten times a second.
- A keeper still advances a frontier for each owner. At 128 nodes that was about 3% of the whole simulation's samples, and it grows with the square.
- A keeper of an undivided group is fed all its keys until its last row has ended, even if the load has grown since.

## What was weighed and left

- **All through the hubs.** On paper it needs four legs between a seal and its verdict, about 450 ms, and sends fed keys twice as often. It would cure the thin pairs, and is the next step for them.
- **One keeper.** Half the keys, but a silent member would then delay what the others have decided.
- **Moving rows when a group is divided.** One cursor would do, but verdicts would be late while millions were asked again.

## What went wrong on the way

- Seed 5000114 of `faulty` gave `met` for `undecided`. Matches that were sent ahead were copied without their witnesses, and so passed for verified. They now keep them, and a prefix's match with none stops the monitor.
  The simulator now draws prefixes of 1 and 3 bits, and shares that divide after a few rows.
- Runs made a hub of 8 MiB refuse a short rule for 10 s. It counted waiting batches by their rows alone, so a burst of small ones overfilled it.
- With one share, a busy key's past held up all rows: a test took 73 s to drain, against 43 with eight. More credit did not help. Dividing at the first overflow made it 18.
- A quiet cursor made `status` name an old epoch for a silent node. A settler now says where it stopped, after six epochs' time.
- For the same reason a rule with dense matches and distant deadlines was no longer named as costly. It now is while its owner has news that it has yet to take.

## Seeds

After the fix of the witnesses, 2,650 fresh seeds ran in 14 modes, on several commits of this work. One failed: 81387098041 of `changing_healthy` has a right verdict after 528 ms. The commit `2ac8620d` fails that seed's timing too, and the cause was not sought.
