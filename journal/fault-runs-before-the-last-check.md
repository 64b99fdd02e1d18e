# Runs of the fault check before the last check

[Earlier runs](earlier-fault-runs.md) have a page of their own.

## The runs from f3cf3f73 to 71e3715b

These were made on 8 January 2027, each on four cores of one machine. For most of them the whole test suite shared those cores, at a load of up to 70 on 32, so their delays say little.
**No event was lost, no process died, and no verdict was wrong, early, reversed, repeated or missing.**

| commit | core | run, with `--crowded` | seed | instances | result |
| --- | --- | --- | --- | --- | --- |
| f3cf3f73 | new | `storm-random` | 135032 | 201,176 | held |
| f3cf3f73 | new | `crash --loans 30` | 42152 | 569,437 | **late** (P8, H1). After four and then all eight processes were killed, 66,496 verdicts came up to 17 s after all was healthy. The cores were full |
| f3cf3f73 | old | `backup --timed` | 975060 | 146,924 | **late** (P8). 1,608 verdicts of the first 9 s took up to 1.9 s from their seal. None was late during a backup in peace |
| e9139ab4 | new | `backup --timed --loans 30` | 689117 | 172,739 | **late** (P8). 387 verdicts of the first 2 s took up to 0.95 s from their seal |
| e9139ab4 | new | `site-cut-spanning` | 210651 | 40,928 | **late** (P8, P56). One verdict that needed nothing of the site took 0.58 s, 9 s after the cut |
| e9139ab4 | old | `restore-partition` | 198661 | 176,673 | held |
| e9139ab4 | old | `storm` | 993347 | 576,340 | **late** (P8, H1). 237,442 verdicts came up to 19 s after all was healthy. Its 14 processes filled the cores before the storm |
| 71e3715b | new | `--scenario storm --nodes 5 --rate 300 --orders 100 --loans 30 --change-rules --lean --seconds 100` | 336581 | 105,163 | held |
| 71e3715b | old | `--scenario quick --nodes 5 --rate 400 --change-rules --lean` | 385241 | 41,561 | held |

The last two have lighter loads than the suite's. The first two were each started and stopped twice before, within a minute and unjudged, to change the build.

The rest of the suite was not run on these commits. Part of it last ran [up to eca768ac](earlier-fault-runs.md#from-aa824d61-to-eca768ac-8-january-2027), before most of the new core was rewritten.
The attacks and [the chores](../faultcheck/README.md#chores) last held [before the control log existed](earlier-fault-runs.md#up-to-2189a70-6-january-2027).
No scenario puts a partition back with its memory, uses a source or Kafka, or adds a node, a field or a state. None has a rule that only the new core takes.

## What faults cost

These are from [the runs at f3b74da](earlier-fault-runs.md#at-f3b74da-6-january-2027), at 200 to 1,000 payment events a second.

| | measured | target |
| --- | --- | --- |
| a leader was killed, paused or cut off, until verdicts that needed it were back within 5 epochs (13 failures) | 0.9 to 1.5 s. Other runs, on full cores, had up to 5.9 s | 3 s at the median, 5 s at worst |
| slowest verdict that did not need it | at most 0.64 s for a node's leader or ledger, and 1.3 s for a leader of the log | 0.5 s, and 1 s to route round it |
| everything was killed, and started again 2 s later | up to 26 s in `crash`, and 28 s in an earlier run | |
| the log was away for 55 s, from when all was healthy again | at most 3.8 s | 5 s |
| one of a group's disks was full | at most 0.38 s | 500 ms |
| a subscription outlived its token (16) | at most 0.25 s | 1 s |

## What a site costs

These are single runs of the suite `sites`, with `--crowded`: 9 nodes and 9 log processes in three sites 40 ms apart, at 300 payment events a second. All shared four cores with the clients, which were 67 to 100% busy. Every promise held.

| the site that leads the control log is | core, seed | last late verdict that needed nothing of it | |
| --- | --- | --- | --- |
| cut off for 10 minutes | old, 786627 | 2.4 s after it left | its ledgers waited 0.4 s at most. All was on time 20 s after its return |
| lost | old, 212747; new, 164747 and 824058 | 1.6 s; 2.4 and 1.6 s | |
| lost, with `journal: sites` | old, 282599 | 1.4 s | its ledgers waited 0.9 s at most, and no verdict took 2 s |

With no fault (`site-calm --nodes 6 --journal local --rate 100 --calm 25`, seed 5150), the median delay was 341 ms, against 281 with the sites 1 ms apart. Once warm, the longest was 0.48 s.
The log's processes sent 42 kB a second to each other and the monitors 18, and 82 kB a second crossed between sites in all. At so low a rate nearly all of that is fixed cost. No run has measured it under heavy load.

## That the check can fail

Eight of its scenarios [failed before their bugs were fixed](a-fault-check-that-can-fail.md). These bugs were planted in the earlier engine:

| planted bug | caught by |
| --- | --- |
| fsync does nothing (`eatmydata`), and all machines lose power | `position-never-goes-back`, `cursors-work-anywhere` |
| no gate | `amnesia`: `position-never-goes-back` |
| silence is taken for absence | `pause`: `verdicts-are-right`, `never-guessed` |
| no fencing of a deposed monitor | **not caught** by `partition`, `storm` or `flap`, one run each, nor by `depose --seed 102 --seconds 100`, in which the logs show 16 monitors that ran on until they heard of a later lease. A stale segment must also fit the new stream's offset and pass the record's check, which may be why. Only the simulator covers fencing |

Not checked from outside: hours of running, the full size, the binary forms, and a member that forges messages.
A review of the code found a verdict that went missing when a hub stopped standing in for a group. Runs of the check with `--rendezvous ALWAYS`
before that fix did not find it.
