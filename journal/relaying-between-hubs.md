# Relaying between hubs

## The problem

Every hub asked every node, so packets grew with nodes times hubs. Meridian at full size, with uneven saves, sent 4.88 bytes an event and 3.6% of a collector's messages in the simulator. Of its 71,000 packets a second, 59,000 were between nodes and hubs, and each cost about 60 bytes of headers.
We counted packets by what they held. Over half were between a hub and another hub's nodes: a batch, its first answer, and a watermark in each turn. They came from the rules of `on epoch`, and from a thin flow between all pairs, since a wire is posted at any region.

## The design

- **An owner that asks few nodes sends its thin flows to its own hub**, to which it writes anyway. A wide owner, which asks about groups or many nodes, still uses a hub near each node. Those now stand in a square, so that it deals with the root of their number.
- **A hub asks another hub's node through that hub**, unless the flow is heavy or urgent, or it is in touch with that node or with a third of all. The relay has no round. It holds a batch for 22 ms and an answer for 15, to share packets.
- **A relay passes a node's answers on as they are.** So they stand when it fails, and its successor is asked only for the rest. If it is silent for 1.3 s, its nodes are asked directly until it is back. Nothing stored changes, nor who owns a rule.
- **A node that has missed a whole turn skips the round.** Its answers are passed on at once, and its obligations wait 10 ms. A hub does that ten times a second at most.
- **Records are timed from an epoch's end**, as estimated from the quickest recent save. Until now a slow save was added to the wait.

## Each change by itself

Single simulated runs, with every verdict right. The first table is Meridian with 100 nodes, 8 hubs, 400,000 events a second and 500 rules. Each row adds to the one before, unless it says otherwise.

| change | bytes an event | packets a second | late, of 8 million |
| --- | --- | --- | --- |
| as it was | 4.97 | 15,776 | 1,612 |
| own hubs, and relays that hold for 6 ms each way | 4.36 | 11,078 | 2,877 |
| batches are held for 22 ms | 4.32 | 10,809 | 2,741 |
| answers are held for 15 ms | 4.21 | 10,218 | 2,521 |
| stragglers skip the round (against the third row) | 4.35 | 10,977 | 868 |
| all of these, with wide owners and nodes in touch left as they were | 4.27 | 10,543 | 721 |
| records timed from the epoch's end, with two small savings at hubs | 4.19 | 10,102 | 198 |

A round that waits 37 ms longer when it has relayed took quiet Meridian, below, from 1,589 packets a second to 1,442. To gather for 65 ms instead of 45 saved nothing.

| Meridian, 400 nodes | rules | bytes an event | messages | a hub's peers | busiest hub, cores |
| --- | --- | --- | --- | --- | --- |
| as it was | 5,000 | 4.88 | 3.63% | 402 | 0.65 |
| own hubs and the first relays | 500 | 4.09 | 2.35% | 72 | under 0.5 |
| the whole design | 5,000 | 3.97 | | | under 0.45 |

The last run was killed after six of its eleven seconds, probably for want of memory, so its verdicts were not checked and its messages not counted. **The aims were 3.4 bytes and 2%. The first is missed, and the second is not shown.**
Of the 4.09 bytes, 1.68 pass between nodes and 0.7 are records, which no route changes. Packets that only carry a record are the largest kind left: 14 a second for each node.

## What failed

- **To split each rule of `on epoch` among its nodes' hubs** gave 4.75 bytes and 3.4%. We had blamed those rules, but the wires kept every pair talking. A router adds up its nodes' matches, so its loss also made all such rules read their past again.
- **Own hubs with no relay** gave 4.59 and 3.3%, with 500 rules and that split. The packets only moved to the other leg.
- **Two hubs as the only relays** had given 3.81 in an earlier trial, with one owner of all global rules, but two thirds more work at the busiest hub. Hubs are the first to saturate where rules search groups.
- **Relaying with a second round** had made 186,306 of 25 million verdicts late in that trial, against 3,030.
- **Relaying everywhere** cost 8% more bytes on `orders` and on a `random` workload, whose nodes write to all hubs anyway. With 100 nodes, 8 hubs and 600 events a second for each node, the rules above still left them at 35.0 bytes against 33.4, and 60.9 against 56.9.
  That was before the last three changes, and with a quarter of the usual nodes for each hub. So such workloads gain nothing, and may lose a few percent.
- **Relaying among hubs of one or two nodes** made verdicts late where every link takes 40 ms, and merged no packets. It now takes three nodes for each hub. In a larger cluster whose nodes are that far from their own hubs, the two further legs would still use up the margin.

## Quiet nodes

Meridian with 40 nodes at 200 events a second each went from 36.1% of a collector's messages to 24.8%, and from 424 late verdicts to 171. So [P9](bugs/p9-a-tenth-of-the-messages.md) stays open.
A node has a turn, an answer and a record five times a second, which is 7.5% of 200 events. The log's copies add 7%, and hubs' own packets 3%. A record could ride on the next turn, but that would take 50 ms from every verdict's margin, so we left it.

## Left

Routers are still the partitions' leaders, with one thread. A relay keeps nothing, and any hub could be one, so lanes or more routers would need only another choice of relay. At 4,000 nodes, 80 hubs would trade about 200,000 packets a second by estimate, against 2.6 million. That was not run.

## The timing of records was taken back

Timing records from the end of an epoch made a straggler's verdict take 285 ms where its test allows 280, and one beside nested windows take 504. A shorter age mended only the first. The delay comes before the bytes, so it was reverted.
The figures above, and those of the [run at full size](faults-at-full-size.md#the-third-question), were taken with it.
