# A backlog behind slow settlers

## The problem

Rules that name their node collapsed too, in two runs at full size that a model profiled.

| run | what the late owner did |
| --- | --- |
| Meridian, whose settlers' saves were a minute behind | Its monitor spent 57% on counting its room, 12% on looking for instances to park, and 5% on turns. It lacked verdicts 215 s after the load began. |
| `orders`, with one node that fell behind | It needed 90 s after the load, on an idle machine, and spent 44% on decoding epochs again for instances that it had parked. |

## Should they have a window?

No. A settler has a room and credit, answers in order, and does the same work for a late question as for a timely one. In the benchmark below, with room for everything, slow settlers did 4.0 million units and the owner 4.7, against 4.5 and 4.7 when healthy.
One [window](a-window-for-searches.md) for all settlers would tie each rule to its slowest one. A window for each would decode an epoch once for each. What made late instances dear was the owner's own reactions.

## The changes

| reaction | now |
| --- | --- |
| The room was counted instance by instance, every 2 s and whenever a sixteenth had changed | `Census` looks at about 4,000 instances, and at least eight of each slab |
| A slab was walked twice a second while any instance had to stay | The pauses are a quarter of its age |
| Turns came whenever no epoch had been declared for 8 s, as after the load | Not while instances are being decided |
| **Each rule left the journal at its own pace, so an event's instances no longer shared an obligation** | The rule that is furthest behind goes first, and heavy rules of one event type wait for each other |
| A node that read no messages, for want of time or room, took all its peers for absent | It parks nothing within 2 s of that |
| Each set of awaited nodes had its own probes, and resumed in its own slices | One probe for each participant. All sets resume together, as far as the node has come |
| Short rules were stored if few were *parked*, or in any shortage. That took every open instance of those epochs along | They are all counted. None is stored while a backlog moves, and no search because it is one of few |

## Measurements

One simulated owner has 1,500 events an epoch for 600 epochs, three rules on each, and a heap of 400 MiB. Five of its eight settlers are behind. Healthy, it asks 0.9 million rows.

| the five | | rows asked, millions | settlers' work, millions of units | last verdict, epoch |
| --- | --- | --- | --- | --- |
| are short of processor time | without heavy rules waiting for each other | 2.5 | 8.3 | after 3,000 |
| | with it | 1.1 | 4.8 | 1,769 |
| | with room for everything | 0.9 | 4.0 | 1,653 |
| have ledgers that lag, and catch up at once | before | 2.5 | 10.9 | 673 |
| | furthest behind first | 1.1 | 6.3 | 650 |
| have ledgers that lag, and catch up at twice the pace | before | 2.5 | 9.4 | 906 |
| | with all the changes | 1.7 | 7.2 | 906 |

In the last case the owner's real time fell from 13.0 to 9.1 s, in single runs on a busy machine, against 4.5 when healthy. A sample of 16,000 left counting at 30% of it, and one of 4,000 at 11%. That room holds only 300,000 instances, and the share falls as it grows.
The pauses between walks, the turns and the three changes to parking and storing were not measured apart.

## What failed

To let the oldest rule go first gains nothing while the room is the limit: each rule takes what comes free, and they stay apart. To wait only for a rule that had moved within a second gained 13%, since rules are released in bursts. It is 8 s now.

To let a rule go along with another, whatever room it had, made a monitor spin. In a tiny heap, two rules overflowed the room together, were evicted, and came back in the same millisecond. One crossed seed in about 3,000 showed it, and `CrossedTest` keeps that. For 2 s after an eviction, each rule now needs room of its own.

## What is left

- Once a rule's room is full of instances that await slow settlers, its instances for the prompt ones wait too.
- Rules with different windows drift apart behind a lagging ledger, which is the 1.7 above. A light rule never waits for a heavy one, so it asks apart from them.
- A settler that has not read its asker's messages for 13 s still passes for absent.
