# A slow peer is not an absent one

## The problem

Under overload, being late made an owner's work dearer, so trouble fed on itself. At full size an unseen workload with groups of 348 stopped for good, with no fault.

We looked for the causes in the simulator, with throw-away counters, and compared whole runs: a count that ends with the trace flatters a run that is far behind.
To make rooms and credits bind in a run that takes half a minute, a throw-away patch made heaps, steps and credits about a tenth as large, and work and bytes ten times as dear.
The run is `ads` with seed 1, 40 nodes, 20,000 events a second, 1,000 rules and 20 s. With `--cores 0.2` its hubs have about 2.7 times the load that they can take. No verdict was wrong in any run.

| | longest delay | owners' work, in thousands of units | parked | asked again as stragglers | monitoring kB |
| --- | --- | --- | --- | --- | --- |
| healthy | 0.8 s | 1,438 | 0 | 0 | 11,225 |
| overloaded, with the alarms below | 72.4 s | 2,594 | 21,239 | 8,067 | 13,252 |
| and leaving slow peers alone, and not stopping for credit | 30.9 s | 1,483 | 784 | 483 | 12,558 |

The two changes of the last row were not measured apart. Both overloaded rows also had a trial change of hubs, which is under "What failed", and a mended `FeedSample`.

## The causes

**Instances were parked for peers that were about to answer.** Once a third of the room was taken, anything overdue by 64 epochs was parked, and its question cancelled. Parked instances are grouped by the set of nodes that they await, and under overload there are many such sets.
Each set came back by itself, and read each of its epochs again: 1.09 million units of work for 21,239 instances. `SlowPeers` now listens to the answers. A peer that gets further with something overdue is slow, and what awaits it is neither parked nor gathered into new jobs.
It counts as absent after 8 s with no such answer, or a quarter of its lag if that is more. Resumed instances of one epoch are opened together.

**Every answer woke all that awaited a late node.** An alarm rang whenever the punctual nodes were past its epoch, which stays true. `LateAlarms` rings only when a node of the instance's own place moves within its window.
An instance also keeps its outlook after an evaluation in vain, and a slot whose nodes do not count one by one needs no evaluation until all have answered. On `random` 9103 at 1.6 times the load, these took evaluations from 218,510 to 107,206, against 16,951 when healthy. On `ads` with a minute's pause, from 386,308 to 119,817.

**A silent ledger seemed to return, again and again.** A parked instance was probed for by the first epoch of its window, which a node that stopped within that window has. Each such answer resumed everything, and nothing was parked for 32 s.
The probe is now for the first epoch that has no answer. In `SlowPeerTest` the silent node's work fell from 100,944 units to 57,079. We found this only because `AbsenceTest` began to fail, and first blamed three of our own changes.

**Parking cost a group's size for each instance,** in sets that no counter of work saw. That is what stopped the full-size run. The late nodes of a place are now listed once for each answer, and looked up by identity. Parking counts as work.

**A late hub aged instances into the store.** Those with no deadline went there after 30 s, though they were about to be decided. The store now waits longer by the slowest peer's lag, for up to four minutes, unless room is short.

**One peer without credit stopped all of a node's new epochs.** That check is gone. Unsent batches are bounded by the room of their instances, so only the rules that ask that peer wait.

**A long step made the next one longer,** since a step read all that had come. It now reads for four budgets of work. One message, of up to half a megabyte, is still read whole.

**Turns re-asked under load.** Open instances gave their room to held ones every 8 s. They now do so only while no epoch is declared, and never if they await a slow peer.

**A hub routed in order of arrival,** so after a restart new epochs waited behind all the old instances. It now routes new batches first in each round, and then old ones for 100 ms. In `HubRecoveryTest` new verdicts were up to 56 epochs late for 12 s, and are now at most 8 from the fourth second on.
To go by the mark "overdue" alone gained nothing, since the store's searches of the past lack it.

**Counting lasting instances** took 13% of the nodes' time in a profile of Meridian with a node away. It is now done every 8 s, and not twice a second.

## On real processes

`tools/measure-recovery --faults away:60@8 --until 88` ran three times on a virtual machine of 32 cores, with one commit on each half of them at once. "Without" is the same tree with this page's changes and [the gate's](a-gate-for-ledgers.md#one-gate) reverted. All 32 million verdicts of each run were right.

| | backlog cleared after, s | worst delay of an unrelated instance, s | leads that moved |
| --- | --- | --- | --- |
| without | 12, 17, 16 | 1.9, 1.5, 1.9 | 0, 2, 2 |
| with | 15, 16, 12 | 1.1, 1.0, 1.4 | 2, 2, 0 |

**So both targets are missed:** 10 s to clear, and 1 s for the others. Clearing did not change. It takes 4 s longer whenever the node's lead moves as it returns. In the simulator the returning monitor is busy throughout, so its own work is the limit.

An earlier trial gave each commit only eight cores, which were full. `d27b61a7` cleared in 20 and 30 s, and `c48fd0dc` in 51 and 42, with two changes of lead each time; a third run of each was cut off at 160 s. Twenty commits lie between those, and **we have not found out why the later was slower**.

## What failed

**To let a rendezvous lose what it had gained before it is given up.** Late owners ask about fed epochs only later, so hubs closed feeds and opened them again. With a credit, `random` 9103 still fed 450,698 rows against 452,732, and `SettlingCostTest` failed.
Part of the cause was elsewhere: a sample that no member had answered in time gave a rate of 0.

**To delete postponement.** Without it, and without turns, 55 of 59 tests of full rooms pass, since the store takes what has no deadline. One of the others needed turns, and one asserts postponement itself. But a tiny log then holds up other rules, and so does one epoch with too many such instances.
The second needs [part of an epoch to be shelved](bugs/one-large-epoch-stops-its-node.md), so postponement stays.

**To delete turns altogether** was not tried. When all ledgers stop, the store may have passed the epochs of held instances, which the saved events may decide.

## What is left

- Held and parked instances are still two classes. One is released by rule, at 6 bytes each, and the other by epoch.
- Settlers did a third more work in the overloaded run than in the healthy one.
- With a settler that was slowed to 36 units of work a second, the cost of a row rose fivefold as it fell minutes behind, and the gate did not slow its asker. Its messages then took over 10 s to read, which real ones cannot, so we did not follow that up.
- Three times the rate for 10 s was not measured.
