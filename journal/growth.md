# Growth to 4,000 nodes

**Problem.** Nothing had run above 400 nodes. A first try at 4,000 in the simulator took 38 GB and was given up. One cause was
known: two hubs owned all rules of `on epoch` and `on start`, each with an obligation for every probe at every node, which
at 4,000 nodes and 3,000 shards is some ten million objects.

**How it was measured.** The production monitors in virtual time, with every verdict checked. The final figures and the command are in
[results](results.md#growth). The machine was shared and overloaded, so CPU figures are rough; counts are exact.

## Rules that read every node

| design | state at an owner | why not, or result |
| --- | --- | --- |
| two owners ask every node (up to `1c2e133`) | probes x nodes | the busier owner took 156 ms a second at 400 nodes, the median hub 7 |
| the same, with all hubs as owners | the same in all | not built: every node would send marks to every hub |
| a tree of partial sums | a count for each probe and partition | not built: a sum cannot say who is silent, or who the two primaries are, and each level must be kept exact across restarts |
| **each hub gathers its own nodes' diaries; all hubs own** (`3036783`) | what is on, and a mark for each node | every hub 13 to 14 ms a second |

What made it small is that the logic needed no change. A node that has said nothing of a probe matters only by its mark, and a
claim about n nodes is already possible once n are unheard. So the n slowest stand for all the rest. With n fixed at 2 as a
planted bug, 10 seeds of 300 fail.

I expected fewer bytes at 400 nodes, and got none: 9.0% before and after. The marks had been riding in packets that went anyway.

The price is that these rules now need every hub, and not just their owner: a hub's failover holds up the instances that need its nodes.

A hub keeps its nodes' diaries back to the floor. Otherwise one owner's restart would send all 4,000 nodes back to their journals.

### What failed

- **A wrong verdict** (seed 710177, silent; fixed in `13084de`). A gap makes every state unknown, and is kept once for the node. That one
  list was handed out for all probes, under the number of none of them. Forecasts are remembered by the sightings that bear their probe's
  number, so one made before the gap was used after it: `met` for `undecided`. Over 4,000 seeds had passed.
- So I ran seeds with 92% of rules global in place of 30%. One in 6,000 **never finished**. Two hubs were replaced at about the same
  time, and a new one's greeting reached only the other's deposed predecessor, which answered. With the ledgers closed nobody
  had cause to write again. Hubs now write to each other every five seconds (`5313c49`; `HubsTest` fails without it). 9,000 such seeds then passed.

## What else grew

| found | at 4,000 nodes | done |
| --- | --- | --- |
| every lease made a peer and a conversation in every monitor | 4,079 in each, about 0.6 kB apiece | five bytes until the two write (`0aa405b`, `b89946d`) |
| every conversation was reviewed in every epoch | about 300 after seven seconds, and rising | only those with something open (`06c8e8c`) |
| every monitor compiled the rules | 30.9 MiB of rules and plan | once for a process, and once for the whole simulator (`0aa405b`) |
| each rule had its own copy of its formula | an idle process held 54 MiB, against 16 at 400 nodes | equal ones are shared: 42 against 15 (`ed88354`) |
| the checker searched lists of rules | 29% of the simulator's time | indexed by amount |
| a process was found by going through all | once for each process in a status | by name |

Left as they are: leases still go to every node, which is 35 MB at the start; `bench plan` takes 19 s.

## Bytes

I had taken the global rules for the obstacle. They were the obstacle for memory, but the bytes are all in the 5% of payments that
settle anywhere. A pair of nodes sees four of those a second at 400 nodes, and one in 2.5 s at 4,000. So each travels alone: a whole
key, a wish, a sighting and some marks, each in a letter of its own, over three hops.

| step, at 4,000 nodes | byte share |
| --- | --- |
| first run, at 136 bytes a packet | 12.2% |
| datagrams, hubs that deliver before a node's turn, and wishes that skip epochs | 10.0% |
| **a hub delivers to a far node when that pays, at a price of 60 bytes on each message** (`65494dc`) | **9.8%** |
| the same, with no price on messages to or from a hub | 9.4% |

The last was a change of one line of logic, and was not kept. It raises the message share from 1.32% to 1.66%, doubles a settler's packets
and links (50 to 105), and needs a special case for large clusters. It is the first thing to try if real machines come out over 10%.

A run takes a quarter of an hour, so designs were tried on smaller clusters whose *pairs* have the same rates: 400 nodes at 200,000
events a second for pairs of nodes, and 1,200 at 1,800,000 for a settler and a hub.

| design | tried at | before | after | kept |
| --- | --- | --- | --- | --- |
| a wish names its epochs, not a range (`b89946d`) | 400 | 15.5% | 15.4% | yes. It halves the bare marks, but I had hoped for more: a mark is only six bytes |
| any link with a hub opens at 1.2 times the usual threshold, not 4 | 1,200 | 11.9% | 10.9% | no: a threshold that low had made regions dial far hubs for nothing ([the last two points](the-last-two-points.md)) |
| with that, hubs hold parcels for each other 25 ms, not 10 | 1,200 | 10.9% | 10.9% | no: a third fewer packets between hubs, more to nodes, and p99 354 ms for 328 |
| **the hub opens the link, and the node answers on it** (`81f5155`) | 1,200 | 11.9% | 10.8% | yes. At 400 nodes and full rate, 6.8% either way, with 400 more packets a second |

Not built: larger partitions for larger clusters. That would quarter the packets between hubs for each doubling, but doubles what a hub logs.

## Every process holds every rule

An idle process's live heap grew 2.9 times from 400 nodes to 4,000, against an aim of two. I expected the compiled rules to be to blame, and meant to compile
them on demand. A class histogram said otherwise: the plan was a tenth of the growth, and the rules' *text* a third.

| step | 400 nodes, MB | 4,000 nodes, MB | ratio |
| --- | --- | --- | --- |
| before (`948c3d6`) | 15.5 | 44.4 | 2.87 |
| the text is kept compressed; equal tests and variables are shared (`7664aaf`) | 14.0 | 29.7 | 2.12 |
| rules of one formula share one `RulePlan`; a deployment's names are interned | 13.7 | 27.4 | 2.00 |
| equal triggers are shared (`1b3ecd2`) | 13.7 | 26.7 | 1.95 |
| with the engine's changes (`02c8d67`) | 13.7 | 26.4 | 1.93 |

Not built: holding only the rules that a node can trigger or be asked. Here a region can trigger four rules in five, and is asked by most of the rest.
Nor dropping the text: a change of the rules is a patch to it.

## The last epoch was late

In three runs of four at 4,000 nodes, about 500 verdicts took up to 518 ms, the slowest always of the last epoch. It was not the size of the cluster. A close
makes every open instance `undecided`, each with its evidence, and the verdicts that the last epoch proves were still on their way. They queued behind
it for the log. Only a busy node has enough open for that, so 80 nodes at 4,000,000 events a second show it better.

| design | max at 80 nodes | at 4,000 |
| --- | --- | --- |
| a node takes its close at once (`64a7671`; `65494dc` at 4,000) | 1,379 ms, 362 late | 518 ms, 484 late |
| **it takes it when the last epoch's record is due** (`99221a7`; `02c8d67` at 4,000) | 423 ms | 457 ms |
| the simulator waits a second before it closes, as the benchmark does | not built: it would only hide it | |
| records put `undecided` last | not built: the flood is in the window before the other verdicts exist | |

The price is that what a close ends is `undecided` up to half a second later. A flood of `broken` verdicts would still hold up those behind it.

## Diaries while a node is away

A hub kept its nodes' diaries back to the floor, and the floor stands still while any node is away. `GathererTest` showed it: one node that sights
100 probes in each epoch had left 501,000 entries at its hub after 500 s. A reading owner that falls silent did the same.

Now, every five seconds, a diary of over 32,768 entries loses what all listening owners have heard (`1b3ecd2`). An owner that wants more has it read from
the node's journal again, as after a hub's restart. The other owners wait for that node meanwhile.

Not built: making the node wait until the slowest owner has heard. One lost hub would then stop every other hub's rules.
With the limit set to nothing and a cut every 400 ms, 600 seeds held every invariant.

This bounds the gatherer, not the owner. An instance that waits for the absent node needs what the others said of its epochs, so its owner keeps that:
16 bytes for each node, probe and epoch with a sighting or a change. A node that is asked about a long stretch also reads all of it at once.

## The status

One process asked all the others, which took 7.7 s at 1,224 processes, and 2.5 s once it had its connections. Now a deputy for each 64 processes of a site asks
those (`39a5f93`). It answers after 700 ms at most, and whoever it did not bring is asked directly, so a lost deputy hides nobody. The hubs would have been
the natural deputies, but they are the busiest processes. This was tried with made-up reports of 1,000 processes, and on six real ones in squads of two;
it has not been timed at size. A silent process now costs 700 ms more, which was more than the command would wait, until that was changed too.

## What still grows

- **A hub's packets**, from 1,276 a second to 3,878, since every hub writes to every other. At a tenth of the rate, 4,000 nodes' hubs still had 2,667, and
  took 48 ms a second in all, so this is about a twentieth of a core. Not built: a second level of hubs. It would add two hops to thin flows, which have
  neither the time nor the bytes to spare.
- **A settler's links**, by about one for every 150 nodes.
- **Conversations are never forgotten.** After three minutes at 1,200 nodes, a quiet region had 1,198 peers, in a live heap of 38 MB. A peer took at most 3.3 kB.
  One at rest now gives up its agenda, which by arithmetic is 0.7 kB of that, so I expect about 10 MB at 4,000 nodes. Forgetting was not built. Both ends' codecs
  must drop their state together, which takes a farewell and its acknowledgement, and at 4,000 nodes that would be paid for nearly every wire.
- **The busiest region** has 266,000 events a second of its own. Its monitor took 0.9 s of CPU a second in the simulator, and it is one thread.
