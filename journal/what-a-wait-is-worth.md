# What a wait is worth

## The problem

At full size Meridian's typical verdict took 390 ms, and the aim was 250. Messages were at 3% of forwarding and may be 10, so we expected to buy most of the difference with packets.
At the other end, quiet nodes send more than a tenth of the messages ([P9](bugs/p9-a-tenth-of-the-messages.md)), and the aim was to keep that promise from 250 events a second.

**Neither aim is met.** The typical verdict now takes about 305 ms on 40 machines, of which this work gave about 20. The waits for company were a tenth of the delay, and not a third.

## The simulator did not show the delay

At full size it gave 149 ms. It saved in 23 ms and committed in 20, where each of those crosses sites. It also never told a monitor how long its saves took.
`--disks sites` adds a round trip to each save, and takes 70 ms for each of the log's two commits.

Our first fit was wrong. It had commits of 55 ms and gave a settler's save 150, which made 328 ms at full size. A later run on machines had each node's figures: settlers saved in a median of 83 ms, and the quickest of them had their own verdicts 145 to 160 ms after that. The present figures are fitted to that run.
They give 284 ms with 100 nodes, where the machines had about 305 with 400. The simulator lacks threads that wait for a core.

## Where the time goes

Meridian with 100 nodes, 500,000 events a second, 100 rules and `--disks sites`. We took each wait out in turn, in addition to those above it. These are single runs, which repeat exactly, and every verdict was right.

| stage | its part of the typical verdict, ms | typical, and slowest 1%, without it | bytes | messages |
| --- | --- | --- | --- | --- |
| with all waits, and no packet counted as full | | 300, 495 | 7.3% | 2.2% |
| the record's wait | 22 | 278, 468 | 8.4% | 2.9% |
| turns, of obligations and of the settler's answers | 6 | 272, 438 | 9.8% | 3.8% |
| hubs' rounds and relays | 0 | 273, 386 | 14.9% | 7.4% |
| the log's gathering | 5 | 268, 383 | 14.9% | 8.9% |
| the steps of settler, owner and hub | 18 | 250, 366 | | |
| the save of the deciding epoch | about 75 | | | |
| the link from settler to owner | about 15 | | | |
| the record's commit | 70 | | | |
| the commit of its checksum | 70 | | | |
| the way to the subscriber | 20 | | | |

The last five rows are the model's inputs, and no measurements of their own. A subscriber's frames wait for nothing. Hubs carry a tenth of the verdicts, so they shape only the tail.
**With no wait at all, and twice the bytes, the typical verdict would take 268 ms.**

The limit is 150 ms and not 100, since a verdict is served only after [a second commit](bugs/u10-one-leader-two-histories.md): three round trips, and most of a link to the owner and to the subscriber.

## The design: a full packet does not wait

Waiting saves headers, and those matter only while a packet is small. So one rule serves busy and quiet nodes. **A packet to a node, or a record, leaves once it holds 128 obligations or matches, and else when it did before.**
It adds at most one packet for so many rows, whatever the rate.

It must not feed an overload. So a full packet leaves only when its node has no work left. A full record follows the last by 30 ms at least, and waits as usual while the log is 600 ms behind. Turns with hubs are as they were, since one early node would start a round for all.

| Meridian at full size, simulated | typical, ms | slowest 1% | bytes | messages | monitors' cores, as charged |
| --- | --- | --- | --- | --- | --- |
| the first fit of `sites` | 328 to 311 | 499 to 494 | 8.4 to 8.8% | 2.4 to 2.7% | 18.1 to 18.9 |
| uneven disks in one site | 149 to 131 | 355 to 343 | 8.0 to 8.4% | 2.1 to 2.4% | 17.6 to 18.3 |

Those pairs include [the mended rounds](bugs/waits-that-were-paid-twice.md) and other changes of that hour. By itself the rule takes the 100 nodes above from 300 to 284 ms, for 0.3 points of bytes and a tenth more messages.
Records take about a third more time to code and apply, and a quiet `orders` sends 3% more messages. On machines, bytes were then 8.8% and messages 3.5%.

| rows that make a packet full | never | 128 | 64 | 32 | 16 |
| --- | --- | --- | --- | --- | --- |
| typical verdict of the 100 nodes, ms | 300 | 284 | 279 | 278 | 279 |
| messages of 40 nodes at 770 events a second each, even disks | | 8.1% | 9.2% | 10.1% | |

We chose 128, since less gains under 2% and takes from quiet clusters' margin. On machines, regions with full packets had 287 ms and smaller ones 330, so there a lower figure may gain more.

## What failed

| trial | result |
| --- | --- |
| 50 ms between full records | 10 ms later, for a tenth fewer packets to hubs |
| To end a step once the settler has full packets, ahead of the owner's work | 4 ms |
| To let waiting proposals ride on the entry that confirms verdicts ([patch](what-a-wait-is-worth.patch)) | In `CommitDelayBenchmark`, 86 ms for 88, where 80 is the least, and 3% fewer messages. With proposals 14 ms apart, a fifth fewer if that entry also restarts the wait |

## Quiet nodes

These are the packets of one second, for each of 400 nodes of Meridian with 250 events a second and uneven disks. The promise allows 25.

| kind | now | if each came once in a turn |
| --- | --- | --- |
| a node's turn with its hub | 5.0 | 5 |
| a hub asks, and the node replies | 8.7 | about 7 |
| a hub answers | 12.9 | 5 |
| a record alone | 9.3 | 5 |
| node to node | 2.5 | 2.5 |
| hub to hub | 5.5 | 1.4 |
| all, with a few others | **44.6** | 26 |

The log's copies add 6, and a replicated journal's 40, which the promise leaves out. Next to none is a bare acknowledgement, and a node says that its epochs have ended only in packets that leave anyway.

The excess comes from slow saves. Among 400 nodes, about one in each epoch takes over 200 ms. Its news has no time left, so hubs pass it on at once, and each owner that hears of it writes another record. A hub then answers about 19 times a second, and its rounds are no longer in step with the turns.

| trial | messages with the log's copies: these nodes; `orders` on 40 nodes at 500 | its price |
| --- | --- | --- |
| none | 20.9%; 28.5% | |
| stragglers are not hurried | 19.4% | a tenth more late verdicts |
| a round lasts until 145 ms after the turn | 20.2%; 24.1% | late verdicts: 60% more; 5 for none |
| until 185 ms, with records that wait for the next turn, and slower relays | 18.2%; 23.4% | the slowest 1% take 40 to 60 ms longer |
| a hub holds each answer until its news is 235 ms old ([patch](what-a-wait-is-worth.patch)) | 19.6%; 26.7% | none for quiet owners, whose records wait as long. Busy ones would lose the full record's gain, so owners would have to say which they are |
| the log gathers for 45 ms | 22.3 to 18.9% on 40 nodes | every path is up to 33 ms longer |

None comes near a tenth, and all but one take from a margin that four sites have used up. The delay comes first, so we kept none.

## What stands in the way

| obstacle | the measurement | what would remove it |
| --- | --- | --- |
| The second commit | 70 of 284 ms | a leader that applies an entry before it is committed, so that the checksum follows at once. Its state machine and archive would have to be able to go back |
| Saves and commits take 70 ms where the round trip is 40 | three of them are 90 ms over their limit | cheaper replication, and fewer threads that wait for a core |
| A quiet node has five packets in each turn | 26 a second at best, or a tenth of 260 events | longer turns, for which five epochs have no room |
