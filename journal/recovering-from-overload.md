# Recovering from overload

## The problem

On real machines a cold start never caught up. New processes are 3 to 10 times slower for their first 5 to 20 s, and once a busy node was more than
`lag_epochs` behind, all of them stayed late. We gave the simulator a `slowdown` to show it: 48 nodes of `ads`, five times slower for 15 s.
With the busiest node usually three quarters busy, it was 24 s behind after 70 s and still losing ground, and nodes did four to seven times their usual work.
Counters showed six ways in which lateness made work.

| what was late | what it caused |
| --- | --- |
| a busy node's settler, which moved in step with its owner | every other owner parked obligations, split each group in two, spilled its instances and read them again |
| an owner, by more than 160 epochs | settlers read their journals again, and routers asked every member of a group |
| a hub | its watermarks were old, so owners took all nodes for lagging |
| a hub's step, which read everything that had come and lasted up to 5.6 s | probes went unanswered |
| any asker | a second of time saw few obligations, so rendezvous closed as not worth their feeds |
| any news | it left at once, in packets of its own |

Two more appeared only at 400 nodes. While owners waited for one hub, the others were asked nothing, and closed their rendezvous. And a hub that was behind listed
some 280 nodes as exceptions in every watermark, to each of 400 askers.

## Options

| option | outcome |
| --- | --- |
| spill only when an owner's heap is short | not built. The hubs also hold each obligation until its slowest node has answered, about 40 MB a second at full size by our estimate |
| stop owners whenever a node that they need is slow | not built. One ledger with a slow clock would make the whole cluster late |
| **let the settler go before the owner, and keep the past for owners that are behind** | chosen. Alone, it kept a busy node from delaying others, but the cold start was still not worked off |
| stop an owner when its 48 segments of credit at a hub are used up | tried. Slow nodes send few messages, so the credit lasted longer than `lag_epochs`, and owners parked as before |
| **stop it when a hub has left a message unread for 1.4 s** | chosen |
| catch up at 1.75 times the usual speed, instead of twice | tried, and dropped. The worst second at 400 nodes fell only from 2.02 to 1.99 times the bytes, and recovery took 3 s longer |
| let hubs infer the owners' lag from the obligations that come | tried. An owner that waits sends none. Messages now carry the lag |
| put off a hub's watermarks only while it has unread messages | tried. A hub that is just keeping up at twice the rate still sent 4 million exceptions a second. `WatermarkSlack` also counts exceptions, and they fell to almost none |

We also raised the first patience with a silent hub from 1.5 to 4 s. Another replica usually leads by then, and hubs that were merely cold had been gone round.
[journal/mechanisms/default-core.md](mechanisms/default-core.md#overload) describes the result.

## Measurements

`RecoveryTest` passes, with its limits, workload, seed and prices unchanged. It began to pass when rendezvous came to answer by themselves, before the changes above, so it
does not guard them. `OverloadTest` and `BackfillTest` do, and three of their tests failed before.

The table is of 48 nodes, 16,000 events a second and 600 rules, for 70 s, with seed 1. Work was made dear enough that the busiest node of `ads` is 0.55 busy, and so are its hubs: 48 µs a unit at a node,
40 µs at a hub, 100 µs a packet and 1 µs a byte, with budgets cut to a fortieth. The other three are 0.35 to 0.5 busy. Every verdict was right.
Each cell gives the seconds until the last late verdict, and the worst second's bytes an event over the usual.

| workload | surge | pause | loss of a hub | 15 s cold start |
| --- | --- | --- | --- | --- |
| `ads`, before these changes | 15 s, 1.8 | 28 s, 1.7 | not run | **never**, 2.9 |
| `ads` | 20 s, 1.8 | 14 s, 1.7 | 5 s, 1.6 | 28 s, 2.2 |
| `orders` | 13 s, 1.4 | 12 s, 1.5 | 4 s, 1.4 | 22 s, 2.3 |
| `parcels` | 4 s, 1.5 | **39 s**, 1.4 | **46 s**, 1.7 | **42 s**, 1.8 |
| `random` | 28 s, 1.4 | 12 s, 1.6 | **51 s**, 1.6 | **47 s**, 2.0 |

A surge now takes longer than it did, probably since owners wait for the slowest hub. `parcels` and `random` miss the 30 s in five cases. In each, the backlog was gone within 16 s, and the last late verdict is one of 543 to 671 ms in second 56 or 61. The same
verdicts are late with no disturbance, in the workloads' own bursts.

Bytes are counted by the second in which they are sent, and divided by that second's new events. A cluster that catches up at twice the usual speed therefore shows about twice the
bytes, as the cold starts do.

With 400 nodes of `ads` at 240,000 events a second, and hubs 0.55 busy, a cold start of 10 s was worked off in 9.6 s, at 2.0 times the bytes. The loss of a hub took 8.4 s, at **2.02** times.
A hub of the 48 nodes that was away for 15 s was worked off in 3 s.

## What went wrong

The first runs lost verdicts with no disturbance at all. A closing rendezvous gave an obligation back that its owner had already finished and forgotten. The owner took that for a malformed
message, and read nothing more from the hub. We first suspected the lagging nodes. The bug has a test in `RouterTest`.

## What is left

- No recovery has been shown at full size, or on real machines. One full-size run found the two causes above, and was stopped. Our 400-node trace was too short to see a surge worked off.
- Settlers do not hear of a node that is paused, so after 16 s they forget what it will ask about. After a pause of 25 s, bytes were 2.5 times the usual and work up to three times, for about 10 s.
  The node then gained 0.85 s in each second. Hubs know of it, and could pass that on.
- Catching up costs about as much for each event as keeping up, and not less. An owner starts its epochs in order, so its live epochs wait for its old ones.
- A feed that is still loading holds back all of its node's answers to that hub.
- A slow hub stops every owner that has a message waiting there, and so delays instances that do not need it.
