# Routers on threads

## The problem

Every search of a group and every thin flow passes through one of 8 hubs, and a hub's monitor had one thread. We recorded one hub's packets in a full-size simulation of `ads`, and replayed
them alone. It took 1.2 cores. On real machines, the hubs of `orders` were at 0.9 of their thread, and those of `ads` never kept up.

## Options

The first three rows were measured on `ads` at full size, on seed 1: traffic in the simulator, and time by replay on a busy machine, where repeats differ by up to a third.

| design | bytes an event | messages | time of a router's thread |
| --- | --- | --- | --- |
| 8 hubs, made leaner: odds in one array, fewer exceptions, obligations loaded side by side | 18.0 | 4.9% | 1.0 |
| 16 hubs, chosen by `place` (cf40d36) | 20.2 | 8.5% | 0.53 |
| **8 hubs with 2 routers each, whose messages share a packet** (d1b582f) | 18.7 | 4.9% | not replayed; each has the work of one of 16 hubs |
| coding messages on other threads, with one router | | | not built. Coding is under half of the time, so it could give 1.5 times at most |
| several hubs in one process, with their packets merged by the links | | | not built. Their rounds end at different times, so packets would have to wait for each other |

The profile is flat, and bound by cache misses: no method takes a tenth. So tuning gave a sixth, and we needed three times.

More hubs need no new code, and on small machines they are still the way, by `place --partitions`. But each trades 20 packets a second with every node, so the promise of a tenth in messages
allows about 17 of them at 5,000 events a second for each node, however large the cluster is. Threads have no such limit. The main thread waits for its routers in each step, so the simulator still repeats a run exactly.

## What it costs

- A router has its own session with each node, so templates are learnt, and checks are sent, once for each. That is about 0.7 bytes an event for two routers on `ads`, and 0.6 for three on `orders`.
- The fixed cost of a message is paid once for each router. With four, a message mostly holds one or two keys for each of its feeds.
- A hub's process now takes well over the half core that we aimed at. With 16 hubs it would have too, once the log, the links and the collector are counted.

## On real machines

At 57d2ca0, on 40 machines of 8 cores, the hubs of `orders` kept up with three routers each: 0.55 of a core on the main thread, and 0.65 on the other two together.

**`ads` still fell behind**, with four routers, and got through about 45% of its load. No thread was busy for more than 0.6 of the time. The hubs' machines lost up to 2.8 of their 8 cores to other tenants, and the
collector took 0.8. We infer that a step then lasts as long as its slowest router, and that the slowest hub holds up every owner. [Results](results.md) has the later runs.

## Fewer messages for a hub that is behind

Up to 48 messages from each node used to queue at a slow hub, each with its fixed cost, so catching up was no cheaper than keeping up. We simulated `ads` on 400 nodes with 240,000 events a second,
hubs that were nearly always busy, and a slow first 10 s. Each row is one run.

| design | worst delay, s | median delay at second 15, s |
| --- | --- | --- |
| as it was | 15.6 | 5.4 |
| a session waits longer, the more of its messages the router has not said that it read | 11.4 | 2.4 |
| **a stream sends one message in 500 ms, once its oldest has gone unacknowledged for 900** (36c2c7a) | 11.5 | 2.4 |

The second row was dropped before it was committed. A router has no reason to write to an idle node, so that node would have slowed its feeds, and everybody's watermarks with them.
The third goes by acknowledgements, which always come. In all three runs the hubs stayed saturated afterwards, and the median delay of the last seconds was 350 to 500 ms.

## Next to try

1. Keep waiting obligations in arrays. They are two objects of 168 bytes together, 750,000 of them live at each hub of `ads`, and they last just long enough to be promoted.
2. Let routers run on without waiting for each other.

## A wrong guess

`place` first counted only searches of groups. The hubs of `orders` were just as busy with relaying, so it now counts thin flows too.
