# The last two points: from 8.9% to 6.9%

**Problem.** With `journal: local` the total share was 12.3% on real machines and 11.4% in the simulator. The log's two
further copies of each record are 2.5 points, and those records are close to their entropy
([verdict-records.md](verdict-records.md)). So the byte share had to come down to about 7.3.

**How we knew where to look.** A throw-away build counted every bit by what it was for, in

    ./obligo simulate --workload meridian --nodes 400 --rate 2000000 --rules 5000 --seconds 4 --seed 11

| at b403abd, in points of central forwarding | |
| --- | --- |
| obligations: fingerprints, whole keys, amounts | 3.5 |
| packets' own headers | 1.8 |
| answers, digests and marks | 1.3 |
| labels of parcels, and bare acknowledgements | 1.2 |
| records | 1.2 |

The surprise was the fourth row. 206,000 parcels a second cross a link, a quarter of them only to acknowledge another, and
each had a label of six bytes around about fifteen.

## What was kept

One run each, all verdicts right. Rows marked *uneven* give each node's disk a lateness of its own, 5 to 100 ms and longer for
large batches, by a patch that is not in the tree. We added it because real machines had sent 20,000 packets a second where the
simulator sent 13,000; it gives 16,600.

| step | commit | disks | a packet costs | packets a second | byte | total |
| --- | --- | --- | --- | --- | --- | --- |
| the start | b403abd | even | 136 | 12,800 | 8.9% | 11.4% |
| receipts, labels in bits, locking on | 8ab6d41 | even | 136 | 13,000 | 8.1% | 10.6% |
| the same | | uneven | 136 | 16,600 | 8.7% | 11.4% |
| delivery before the turn; flows weighed both ways | bb31b31 | uneven | 136 | 16,500 | 8.5% | 11.1% |
| datagrams ([link-bytes.md](link-bytes.md)); answers by rank | d854201 | uneven | 47 | 16,500 | **6.9%** | **9.5%** |

- **Receipts.** A hub gives one receipt for a whole packet, once it has passed the parcels on. The ends of a thin flow then
  acknowledge after 4 s instead of 0.45, so nearly always on a letter: bare acknowledgements between regions fell from 40,000 a second
  to 10,000, and those to settlers vanished. Recovery got faster too. Before, each pair of nodes found a dead hub by its own timeout
  of 900 ms, once for the question and again for the answer. Now the first missing receipt, after 500 ms, turns all traffic aside.
  The price: a parcel lost on its *last* hop, by a broken connection or a full inbox, waits up to 4.6 s.
- **Labels in bits,** sorted by address and coded as steps: 3.4 bytes instead of 6.2.
- **Locking on.** A fingerprint had to tell its key from every event in its window of 30 to 60 epochs. But once it has met a key, that
  is either the right one or the owner will ask again. So the settler narrows it to that key's hash, and it is exposed for six epochs.
  The owner counts its exposed fingerprints and sizes new ones by that. Three bits fewer, with as few doubted letters (34 a second).
- **Delivery before the turn.** With uneven disks, answers often came just after a region had sent its record, and took a second one.
  A node now tells its hub when it will next send. Packets from regions to hubs fell from 3,900 a second to 2,400, records got
  smaller, and the p99 delay fell from 361 to 337 ms.
- **Flows weighed both ways.** A datagram needs something to come back anyway, so a settler may as well answer directly. That spent the
  packets that the last step saved, and took 0.2 points of relayed payload.
- **Answers by rank** among the obligations that have had none: 4.4 bits instead of 5.8.
- **Whole keys by their steps.** Nothing for Meridian's random ids but 1 bit of cost; a serial id takes about a byte, and no digest.

## The runs that cost half as much again

Three of twelve 40-node runs had had a byte share of 8.1 to 9.5% instead of 6.6. I suspected the estimate of the epochs' rhythm, and
traced it on a real cluster; it was sound. Reading the timeouts showed a fault that fits. A node that gets a parcel by a detour replies
by a detour for 900 ms. Its replies were marked like any detour, so the first node replied in kind, and so on for ever: one timeout
doubled a heavy flow's bytes for good. `PostTest.aDetourEndsSoonAfterTheTroubleDoes` fails without the fix (613b980). We no longer had
those runs' logs, so that this was their cause is an inference.

## What failed

- **Counting flows both ways with one threshold** made regions dial far hubs for parcels that their own hub delivers directly anyway:
  3,100 more packets a second, and 8.8%. A link with a far hub now needs four times the traffic.

## Reckoned, and not built

| idea | would save | why not |
| --- | --- | --- |
| letter numbers modulo 64 | 0.05 points; 0.15 after a day | a parcel held by a paused hub could pass for a new one, and prove what is not so |
| assume that a capture's amount is the hold's, and let the digest check it | 0.4 | each exception doubts a whole letter, and makes it late; partial captures would ruin it |
| the settler spots an event that meets two fingerprints | 0.2 | a repeated key looks the same |
| a second digest, to find the one false match without asking again | a round trip for 1 letter in 300 | costs 0.4 |
| hubs add up the digests for one owner | 0.1 | hubs would have to read letters |

## Messages count too

Cheaper packets made more flows go direct. On 34 machines with 100 nodes the message share rose from 1.63% to 1.88%
(`5175c0d`), and full size had been at 1.89% before, against a limit of 2. Settlers sent 1,380 messages a second where they
had sent 720. So a flow now reckons 60 bytes for a message besides its overhead, which doubles the traffic that it takes to go
direct; and a direct letter whose node's turn is late waits for it, for as long as a hub would have held it (`2e2cc01`).
The two were not measured apart.
They brought 100 nodes back to 1.61% (`0ac0ee1`), at a byte share of 6.0%.

## On real machines

At full size on 132 machines (`0ac0ee1`), the byte share is 6.9% where it was 9.6%, and the message share 1.61% where it was 1.89%. With
`journal: local` the total is 9.4% where it was 12.3%. The simulator had said 6.8% and 9.3%. The price is 52.6 cores where it was 49.1, on other
machines and with many other changes, and a median delay of 170 ms where it was 157.
