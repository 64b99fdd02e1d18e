# Clearing a backlog

## The problem

On real processes, Meridian with eight nodes and 160,000 events a second took 141 s to clear a minute's absence of one settlement node, and delayed unrelated verdicts by 31 s. The old core took 25 s. A backlog of T seconds at a monitor that is u busy should take about T·u/(1−u), which was 5 s there.

Profiles showed that being late made work dearer, in four ways:

1. After 30 s, parked short instances went to the store. Only about 25,000 came back each second.
2. Other parked instances came back as jobs, which cost several times what slabs do.
3. A scan threw away what it had read. Scans took 75% of the returning monitor's time.
4. While its settler scanned for others, a healthy owner had an eighth of its budget.

## What changed

| | change | where |
| --- | --- | --- |
| keep | Many parked instances stay in the journal for up to ten minutes | `Paths.shouldKeepParked` |
| live | They return as slabs, after the present's epochs | `EventOwner.reopen` |
| pages | A scan keeps what it reads | `PastPages` |
| budget | An owner gives way only to its settler's present | `NodeMonitor.work` |
| probe | The question whether an absent node is back waits for no company | `Absence` |

## Each change by itself

Seconds from the end of a minute's pause of the busiest node until verdicts are on time again. These are single runs of the simulator, which repeat exactly: 12 nodes, 8,000 events a second, 500 rules and `--cores 0.33`. Every verdict was right.

| | `ads` | `orders` |
| --- | --- | --- |
| before | 27.6 | over 32, when the trace ended |
| keep alone | 27.4 | over 32 |
| live alone | 27.4 | over 32 |
| pages alone | 13.0 | 20.7 |
| budget alone | 13.5 | 15.7 |
| probe alone | 27.5 | over 32 |
| **all** | **9.6** | **14.9** |
| the old core | 7.1 | 3.9 |

The simulator does not charge for the store's disk, so it understates "keep". That took the whole run's bytes an event from 42.8 to 39.4 on `ads`, and from 17.1 to 15.4 on `orders`. "Live" does little unless instances are kept.
The simulator also charges this core about twice its measured time, and the old core three quarters of its own, so the last row flatters the old one.

A first rough patch was measured on the real processes above, with each change added in turn. The cells are seconds until the backlog was cleared, and the worst delay of an unrelated instance. Each is one noisy run.

| none | keep | live, for large epochs | pages | budget | live for all, probe, and a quicker asking of new hubs |
| --- | --- | --- | --- | --- | --- |
| 141, 31 | 64, 39 | 39, 25 | 20, 22 | 24, 1.5 | 17, 1.6 |

## On real processes

Meridian ran with four nodes, 60,000 events a second and 2,000 rules, all on four cores. A settlement node and its replicas were frozen for 60 s. Each row is one run, and all 18.7 million verdicts were right.

| | worst delay, s | backlog cleared after | worst unrelated verdict | total share of bytes |
| --- | --- | --- | --- | --- |
| `2ac8620d`, with `--core new` | 106.5 | 80, though the load ended after 40 | 27.6 | 214% |
| `4876a367` | 69.6 | 16 | 2.3 | 114% |

## The rough patch's risks

**It held journals for the whole of an absence.** It hid parked instances from the durable path. Beside a lasting rule, that path then passed their epochs, and can never go back. It is now told that they are kept, and waits at their first epoch.
After ten minutes the oldest go to the store as fast as new ones come, so journals keep no more than they do by default. `LongSilenceTest` shows both.

Our first mend let lasting instances wait behind parked ones for all that time. `AbsenceTest` failed, since their obligations stayed in their settlers' heaps. So parked instances are kept only while they are four times as many as the lasting ones in the heap.
**Where lasting instances are that common, a backlog still goes through the store,** and gains only from the other changes. To mend that, the store would have to take epochs out of order.
Up to 1,024 parked instances also go to the store as before, since they come back in one step.

Parked instances had no bound while the store was slower than their ledger. 15,000 epochs of one instance each, sent in 15 s, took all of a heap of 8 MiB. They now count with held ones towards the bound at which no epoch is declared, and take 3.6 MB. The old core took under 2.9.

**A stale page could give a wrong verdict,** if a new rule needs events that were not filed, or if a state's past has left the heap. Pages are dropped in both cases, and `ScannedPastTest` fails without either guard.

**Pages could exceed the index's share by a fifth.** They now take what the index leaves free, and a full index gives them up to a fifth as they grow. So what a settler is asked about is bounded by bytes alone. The index still drops epochs that no rule should need, which keeps `AbsenceTest` true.

**Small slabs might flood hubs.** With 120 nodes of `orders` and a pause of 25 s, slabs sent at worst 79 bytes an event and 349,000 packets in all, and jobs 84 and 356,000. Recovery took 9.2 s against 10.8.

## What we did not take

- **To ask a new hub again over two turns, not ten.** It saved about a second in the simulator and nothing on real processes (1.3 s against 1.2), and it is just the flood that `SessionsTest.aNewHubIsAskedAgainOverSeveralTurns` forbids.
- **To serve the present first at a settler** took `ads` from 18.2 to 12.6 s by itself, in the rough patch's runs. With the other changes it gained 1.2 s, and raised the worst delay.
- **Fourfold credits** gained nothing. **To delay the hand-back of a lead** left the work on a cold replica.
