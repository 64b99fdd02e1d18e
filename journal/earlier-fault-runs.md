# Earlier runs of the fault check

But for [the sections from d91ac8d on](#from-d91ac8d-to-c64710b-5-january-2027), these runs are from before 79f4c43, when the check [could not yet fail on a stuck verdict](a-fault-check-that-can-fail.md). So "every promise held" means
less here than it does now. [docs/faults.md](../docs/faults.md) has the latest runs.

Only those sections and those at 80054f8 and 8ffec84 are of [the present engine](obligations-and-routers.md). Every other run and figure is of the earlier one, whose last commit
is `e7836e7`. There, `--rendezvous ALWAYS` made hubs answer for groups.

## What it found

| found by | what went wrong | now |
| --- | --- | --- |
| `--scenario loss-gap --seed 2 --retention 100` | with `journal: local`, a node that had once restarted and then lost its disk acknowledged batches but never judged them | fixed, and the same run passes |
| `--scenario loss --seed 2 --retention 100 --seconds 150` | with `journal: local`, two instances with long deadlines were `undecided`, not `broken`, after their owner lost its disk and was sent everything again | fixed, and the same run passes |
| `--scenario full --seed 1` | a journal's leader with a full disk kept the lead, and refused ingest, though both followers had room | fixed, and the same run shows no verdict late |
| `--scenario full --seed 6` | after all three disks of a journal had been full, and were freed, it never had a leader again. No answer was wrong | fixed, and the same run passes. It was a race, which one run before the fix also escaped; the logs now show the failed write and the restart |
| `--scenario takeover --seed 105 --seconds 150` at 4929e2c | the previous fix could take a healthy disk for a failed one during an election. The replica then waited at the gate for the dead leader, and nobody took over. No answer was wrong | fixed in b9e4e6f, and the same run passes. It was a race, which seed 106 escaped. It first showed only as a figure under `quick`, so `takeover` was added |
| the logs of `--scenario crash --seed 11001 --bursts 8000` at 32a34f5 | after a plain kill, all three replicas called a sound log file damaged if it held an entry of the largest size. Only its padding was cut, so no promise was broken and no run failed | fixed in 3f196e4 |

The check was itself wrong twice in its first runs: its ledger could hang while declaring a gap, and it took the order of a record's
lines for the order of their times, which raised a false alarm. Neither correction changed a limit, a seed or the workload.
An independent review covered both, and found the check as strict as before. The same commit let an expired batch be refused, as the contract
does, but then also skipped the check of that refusal's content type, which is now made again.

## The present engine, at 80054f8, 5 January 2027

A model that had not read the implementation ran the suite's 23 scenarios and 12 attacks once each, with seed 3, on one machine.
**32 held, two failed, and one stopped on a defect of the check.** No run had a wrong, early, reversed or repeated verdict, or a process that died by itself.

| run | what went wrong | now |
| --- | --- | --- |
| `huge-texts` | with a heap of 768 MiB, a batch of one legal event of 8 MB got a 413 that said to send less | fixed in 12b167c. It and `overload` hold at 88258ba |
| `hot-key` | for 15 s, another rule on the same nodes was late: 1.0 to 1.4 s at the median, and 2.5 s at worst. The load average was 50 on 32 cores | fixed in ed967de. It, `dense-windows` and `storm` hold at 304a33e, at a load of up to 71. That rule then took 0.9 s at worst |
| `storm` | `place` put two processes on one host, and the check could not cut them apart | since 8ffec84 the check gives each process a host, and the same seed and load hold |

The whole suite was [repeated after those fixes](#the-present-engine-again-at-8ffec84).

Three more runs with seed 3 had `--rendezvous ALWAYS`, and all held: `storm` with the suite's load and two router threads, and `hubs` and `crash` with three.
The 37 runs that reached their end at 80054f8 had 8,952,899 events, 7,399,026 instances and 268 changes of rules. Every instance got a verdict, but for 2,040 lost to declared gaps.

**One late verdict is unexplained.** In the `storm` with router threads, one instance of a rule that counts over all nodes got its right verdict 51 s late.
It waited through a healthy spell between two storms, in which every other verdict as old arrived. No check fails for that.

The load average was 21 to 62 for the figures below.

| | measured | target |
| --- | --- | --- |
| 20 single failures of a leader, until verdicts that needed it were back within 5 epochs | median 1.1 s, worst 1.6 s | 3 s, 5 s |
| two more with bursts | 0.9 and 4.6 s | the same |
| slowest verdict that did not need it, when it led a node (12 failures) | at most 0.39 s | 0.5 s, and 1 s to route round it |
| the same when it led a partition of the log (8 failures) | 0.92 to 1.44 s | the same |
| between faults, in 26 runs | medians of 156 to 233 ms. In 11 runs some took longer than 500 ms: up to 1.6 s, and 4.2 s with bursts | 500 ms: **missed** |
| a leader lost only its links to one follower and one other process | some verdicts waited until the links were back, up to 8.5 s | |
| everything killed, and started again 2 s later, in `crash` and `quick` | up to 8.7 s late, and 11.4 s with bursts | |
| a subscription outlived its token (16) | median 0.22 s, at most 1.09 s | 1 s: **missed** |

These runs did not check traffic, power loss, separate machines, a cluster with no faults at all, or each [share of the heap](mechanisms/limits-and-heap.md#the-heap) when full.
Of the tuning, they varied only `rendezvous`, `router_threads` and `checkpoint_epochs`.

## The present engine again, at 8ffec84

After those fixes, a second model that had not read the implementation ran the whole suite once, with seed 3, on one machine. **All 35 runs held,**
over 8,175,628 events and 6,714,707 instances. Every instance got a verdict, but for 1,798 in the two runs with declared gaps. Under `hot-key`, the other rule on the
same nodes took 0.33 s at worst, at a load average of 58. The same model reviewed 8ffec84, and found the check as strict as before.
These runs leave unchecked what those above did, and had no router threads, so the late verdict above is still unexplained.

The load average was 11 to 86 on 32 cores. No check fails for the figures below.

| | measured | target |
| --- | --- | --- |
| 20 single failures of a leader, until verdicts that needed it were back within 5 epochs | median 1.2 s, worst 3.9 s | 3 s, 5 s |
| two more with bursts | 0.8 and 5.4 s | the same: **missed** once |
| slowest verdict that did not need it, when it led a node | at most 0.49 s, and 1.12 s with bursts | 0.5 s, and 1 s to route round it |
| the same when it led a partition of the log | at most 1.49 s, but for 1.69 s after a kill and 1.92 s after a cut | the same: **missed** twice |
| between faults, in the 23 scenarios | medians of 154 to 297 ms. In 11 some took longer than 500 ms: up to 2.1 s, and 4.2 s with bursts | 500 ms: **missed** |
| a leader of the log lost only its links to one follower and one other process | up to 8.2 s late | |
| everything killed, and started again 2 s later, in `crash` and `quick` | up to 8.5 s late, and 11.4 s with bursts | |
| a subscription outlived its token (16) | median 0.25 s, at most 1.22 s | 1 s: **missed** |

## The whole check, at 32a34f5

A fourth model, which had not read the implementation either, added busy nodes with very large epochs, revoked tokens and the program's own
subscriber, and ran all 24 scenarios at commit 32a34f5, with fresh seeds. **Every promise that the check covers held in all 40 runs,** over
13,682,719 events, 11,955,218 instances and 356 changes of rules. Fourteen runs had busy nodes, and 728 epochs with 4,001 to 21,261 events at one
node. Of 757 requests for a story, 623 gave a verdict, and each was right.

| journal | scenarios, with their seeds and options |
| --- | --- |
| replicated | `crash` 11001 B R C V, `storm` 11002 B O R E for 60 s, `relapse` 11004 R C V, `disk` 11005 B R C, `hubs` 11006 O12 P V, `amend` 11007 O9 R, `amnesia` 11008 R, `closing` 11009 B O P, `partition` 11010 O10 P V, `datagrams` 11012 O P, `full` 11013, `depose` 11014 B C P, `takeover` 11015 B M C V, `flap` 11016 O E V, `pause` 11018 O12 E V, `replace` 11019 O R, `overload` 11020, `absence` 11021 B O R P for 60 s, `crash` 11022 L, `quick` 11028 B M R C V, `revoke` 11029 O V, `calm` 11030 B O E, `quick` 11038 C with 64 nodes, 2 sites and `--rate 1000` |
| local | `loss` 11003 B R P, `loss-gap` 11011 O R E, `loss-blackout` 11017 O P, `storm` 11023 B O P for 60 s, `hubs` 11024 O12 P with 3 sites, `amend` 11025 O P, `datagrams` 11026 with 2 sites, `full` 11027, `quick` 11037 B |
| replicated, for the figures | `partition` 11031, `crash` 11032, `calm` 11033 O12 for 40 s with no changes, `pause` 11034 O, `crash` 11035 B M, `calm` 11036 B M for 40 s, `replace` 11039 O R, `crash` 11040 L |

O is `--orders 400 --rate 400 --sites 2 --change-rules`, and a number after it is `--nodes`. B is `--bursts 8000 --rate 400`, M `--as-machines`, V `--client`,
R `--retention 100`, C `--change-rules`, P `--rendezvous ALWAYS`, E `--explain`, and L `--logins 3000 --nodes 12 --rate 1000`.

Some instances rightly got no verdict: 2,123 in the two runs in which a ledger declared lost events a gap, and 39 of rules of `on start`
whose version was to begin after every node had closed.

The first two rows overloaded the machine, with up to six runs at a time or 70 processes in one. They show right answers and not promptness:
"back in" reached 34 s, and 56 s with 64 nodes, where the median verdict was 23 s late between faults. In `absence`, verdicts were up to 102 s late.
Each run of the last row had 12 or 16 cores to itself.

| | measured | target |
| --- | --- | --- |
| no faults, 12 nodes | p50 181, p99 405, at most 594 ms; 52 of 51,711 verdicts late, all within the first 12 s | 500 ms: **missed** |
| no faults, with bursts of up to 15,306 events in an epoch | p50 297, p99 754, at most 872 ms; 19% of 217,977 late. The check's ledgers sent large batches up to 80 ms late | 500 ms: **missed** |
| 19 single failures of a leader, until verdicts that needed it were back within 5 epochs | median 1.1 s, worst 2.0 s | 3 s, 5 s |
| slowest verdict that did not need it, when it led a node (12 failures) | at most 0.44 s | 0.5 s, and 1 s to route round it |
| the same when it led a partition of the log (7 failures) | 0.55 to 1.23 s | the same |
| three more with bursts | no verdict took over 0.94 s, but bursts were late as above, so "back in" was 0.9, 5.9 and 6.3 s | 3 s, 5 s: **missed** twice |
| between faults, in the three runs that do not kill several at once | at most 0.42, 0.46 and, in `replace`, 1.4 s | 500 ms: **missed** in one |
| everything killed, and started again 2 s later | up to 14.6 s late | |
| a subscription outlived its token (28, on the loaded machine) | median 0.19 s, at most 1.2 s | 1 s: **missed** |

## Again after the last fix, at 3f196e4

All 24 scenarios were run again. **Every promise held in all 25 runs,** over 8,685,305 events, 7,508,730 instances, 281 changes of rules and 556 epochs
of over 4,000 events. Of 732 requests for a story, 618 gave a verdict. The first run of each row repeats a seed that had shown the false report of damage,
which now came only in scenarios that damage a disk. As above, 2,413 instances lost to gaps and 30 of `on start` rightly got no verdict. Five runs at a
time overloaded the machine, and "back in" reached 38 s.

| journal | scenarios, with their seeds and options |
| --- | --- |
| replicated | `crash` 11001 B R C V, `disk` 12001 B R C, `relapse` 12002 R C V, `amnesia` 12003 R, `storm` 12005 B O R E for 60 s, `full` 12006, `closing` 12010 O P, `amend` 12011 O9 R, `partition` 12012 O10 P V, `hubs` 12013 O12 P V, `datagrams` 12014 O P, `depose` 12015 O P, `takeover` 12016 B M C V, `flap` 12017 O E V, `pause` 12018 O E V, `replace` 12019 O R, `overload` 12020, `absence` 12021 O R P for 60 s, `revoke` 12022 O V, `calm` 12023 B O E |
| local | `quick` 11037 B, `loss` 12004 B R P, `crash` 12007 B C, `loss-gap` 12008 O R E, `loss-blackout` 12009 O P |

## On separate machines, at 3f196e4

Twelve nodes on 12 virtual machines, six of four cores and six of two, with packets of 1,500 bytes and the clients on another. Six of the machines also
held the log's two partitions. Three busy nodes had a four-core machine each, and so the collector that does not pause. Both runs had O, B and V: the rules,
a group and the events changed every few seconds, and 239 epochs had over 4,000 events. A power loss drops what was not synced. Speeds vary between such machines.

| journal, seed | faults | events, instances, changes | violations |
| --- | --- | --- | --- |
| replicated, 12101, with E and `--retention 300` | power loss of a busy settlement node, of partition 0's first seat, and twice of all; a cut, a one-way cut and a split; a pause; 5% loss with 10% repeated and 20% reordered | 2,014,043; 1,725,893; 30 | 0 |
| local, 12102, with P | power loss of a busy settlement node, of partition 0's first seat, and twice of all; a split | 641,659; 550,376; 11 | 0 |

The faults came every 12 to 37 s, and 24% and 34% of the timed verdicts were late. With replicated journals, verdicts were late for 1.2 to 2.2 s after
one machine lost power, was cut off or was paused, which is within the 3 s. Away from faults some were late too, in spells of up to 2.4 s, which **misses**
the 500 ms: 32,000 before the first fault. With local journals a node's power loss, and its restart 2 s later, cost 5.7 and 7.3 s.

After all lost power and were started again 2 s later, ledgers waited at most 10 s, and verdicts were late for 12 to 15 s.

## Earlier, the whole check at 0ac0ee1

A third model, which had not read the implementation either, added three scenarios, a second business and several partitions of the log,
and ran all 23 scenarios at commit 0ac0ee1, each once with a fresh seed. **Every promise that the check covers held in all 28 runs,** over
6,853,175 events, 5,926,155 instances and 308 changes of rules. Of 731 requests for a story, 591 gave a verdict, and each was right.

| journal | scenarios, with their seeds and options |
| --- | --- |
| replicated | `hubs` 9001 O12 P, `amend` 9002 O9 R, `datagrams` 9003 O P, `partition` 9004 O10 P, `relapse` 9005 R C, `amnesia` 9006 R, `storm` 9007 O12 R E with 3 sites for 60 s, `disk` 9008 O R P, `full` 9009, `crash` 9013 L, `takeover` 9014 O, `closing` 9015 O P, `pause` 9016 O12 E, `depose` 9017 O P, `flap` 9018 O E, `replace` 9019 O R, `overload` 9020, `absence` 9021 O10 R P for 60 s, `quick` 9022 R C, `calm` 9023 O E |
| local | `loss` 9010 O10 R P, `loss-gap` 9011 O R E, `loss-blackout` 9012 O P, `hubs` 9024 O12 P with 3 sites, `amend` 9025 O P, `storm` 9026 O P for 60 s, `datagrams` 9027 with 2 sites, `full` 9028 |

O is `--orders 400 --rate 400 --sites 2 --change-rules`, and a number after it is `--nodes`: each change then alters a group and adds an event.
R is `--retention 100`, C `--change-rules`, P `--rendezvous ALWAYS`, E `--explain`, and L `--logins 3000 --nodes 12 --rate 1000`.

Some instances rightly got no verdict: 2,548 in the two runs in which a ledger declared lost events a gap, and 42 of rules of `on start`
whose version was to begin after every node had closed.

Five to seven runs at a time, and other work, overloaded the machine, so these runs show right answers and not promptness. Verdicts
were up to 27 s late between faults, and "back in" reached 19 s. Five more runs on a quieter machine gave the figures, and every promise
held in them too: `partition` 9031 and `crash` 9032, and with orders and two sites `calm` 9033, `pause` 9034 C and `pause` 9035 P.

| | measured | target |
| --- | --- | --- |
| no faults, 12 nodes | p50 146, p99 328, at most 397 ms, of 52,443 verdicts | 500 ms |
| 16 single failures of a leader, until verdicts that needed it were back within 5 epochs | median 1.3 s, worst 2.2 s | 3 s, 5 s |
| slowest verdict that did not need it, when it led a node (10 failures) | at most 0.40 s in eight; 0.65 and 0.73 s in the one-way cuts | 0.5 s, and 1 s to route round it |
| the same when it led a partition of the log (6 failures) | 0.47 to 1.2 s in five; 2.1 s when it was deaf | the same: **missed** once, by 0.6 s |
| between those faults | at most 0.41 to 0.63 s in three runs; 0.99 s in `crash`, which kills everything | 500 ms: **missed** in two runs |
| everything killed, and started again 2 s later | up to 8.2 s late | |

Even on the loaded machine, no verdict of `datagrams` 9003 took over 1.1 s while UDP was blocked or partly lost.

## Earlier, on separate machines at 0ac0ee1

Twelve nodes on 12 two-core virtual machines with packets of 1,500 bytes, and the clients on another. Six of the machines also held the
log's two partitions. About 3,000 events a second, with orders, while the rules, a group and the events changed every few seconds. A
power loss drops what was not synced. Speeds vary between such machines.

| journal, seed | faults | events, instances, changes | violations |
| --- | --- | --- | --- |
| replicated, 9101, with logins, P and `--retention 300` | power loss of a settlement node, of the first seat of each partition, and twice of all; a cut, a one-way cut and a split; 5% loss with 10% repeated and 20% reordered; a pause | 643,461; 546,297; 23 | 0 |
| local, 9102 | power loss of a settlement node, of partition 0's first seat, and twice of all; a split; the same loss | 336,677; 281,379; 11 | 0 |

The faults came every 6 to 28 s, so 36% and 55% of the timed verdicts were late. With replicated journals they were late for 1.3 s after the
settlement node lost power. After a machine that held both a node and a partition's first seat lost power, was cut off or was paused, they
were late for 5.7 to 8.0 s, which **misses** the 5 s.

**After all lost power, ledgers waited 18 to 23 s and verdicts up to 34 s.** Earlier runs, with simpler rules and machines of the log's
own, took 6.5 to 8.1 s. In the two restarts whose logs were kept, processes listened after 3 to 7 s and journals had leaders after 5 to 11 s,
but the log's partitions only after 13 to 21 s. They were applying their logs again, which [is now bounded](taking-over.md#after-a-power-loss). Every ledger was sending added events, which wait for partition 0.

## Earlier, the whole check at 76849c6

A second model, which had not read the implementation either, ran all 20 scenarios at commit 76849c6, each once with a fresh seed.
**Every promise that the check covers held in all 28 runs,** over 6,174,826 events, 5,559,881 instances and 117 changes of rules.
Of 1,140 requests for a story, 863 gave a verdict, and each was right.

| journal | scenarios, with their seeds and options |
| --- | --- |
| replicated | `relapse` 7001 R, `amnesia` 7002 R, `partition` 7003 C P, `disk` 7005 R C P, `full` 7006, `crash` 7008 L, `takeover` 7010 for 150 s, `closing` 7014 P, `pause` 7015 L E, `depose` 7016 C P, `flap` 7017 E, `replace` 7018 R C, `overload` 7019, `storm` 7020 R C E for 60 s, `absence` 7022 R for 60 s, `quick` 7023 R C, `calm` 7024 E |
| local | `partition` 7004, `full` 7007, `crash` 7009 R C E, `loss` 7011 R P, `loss-gap` 7012 R E, `loss-blackout` 7013 P, `storm` 7021 C P for 60 s, `pause` 7025, `closing` 7026, `flap` 7027, `overload` 7028 |

R is `--retention 100`, C `--change-rules`, P `--rendezvous ALWAYS`, E `--explain`, and L `--logins 3000 --nodes 12 --rate 1000`.

Nine runs at a time overloaded the machine, so they show right answers and not promptness: verdicts were sometimes late with no fault at
all, and "back in" reached 15 s. `partition` 7003 was run again on a quieter machine for its figures. Verdicts that needed a lost leader
were then back in 1.1 to 2.1 s. The slowest that did not need it took 0.35 to 1.9 s, which **misses** the 1.5 s allowed in one case of seven.
`crash` 7008, likewise, gave 1.0 to 1.9 s, and 0.38 to 1.7 s: a miss when the log's leader was killed. Every promise held in both.

One change to the monitors came later, f216220. It had only four short runs, in which every promise held over 443,179 instances:
`quick` 7101 R C and `storm` 7102 P with replicated journals, and `storm` 7103 C and `loss-gap` 7104 with local ones.

## Earlier, on one machine

Eight nodes and three log processes at 2,000 events a second (one run at 8,000), on a 32-core machine that other work often
overloaded. Every scenario with faults has been run, some with both kinds of journal, at several commits from 30120fd to 75ff982, and
some while the rules changed every few seconds. Apart from the above, every promise held, over more than 6 million instances.

| 19 single failures of a leader: killed, paused, cut off, deaf, mute or replaced | measured | target |
| --- | --- | --- |
| until verdicts that needed it were back within 5 epochs | median 1.5 s, worst 2.4 s | 3 s, 5 s |
| slowest verdict that did not need it, when it led a node (12 failures) | at most 0.41 s in ten; 1.15 s in the two one-way cuts | 0.5 s, and 1 s to route round it |
| the same when it led a partition of the log (7 failures) | 1.0 to 1.5 s in six; 2.05 s when it was mute | the same: **missed** by up to 0.55 s |

`partition` again, at 3b8781a with the rules changing, gave 1.3 to 2.6 s for the first row.

With a settlement node and both its replicas away for 10 minutes, no other process grew beyond 393 MiB. Their ledgers had caught up
24 s after the restart, and meanwhile other verdicts were up to 8.5 s late.

## Earlier, on separate machines

These runs were of earlier commits. Only they had wrong clocks, a slow disk and a destroyed machine.

Ten nodes and three log processes on 13 two-core virtual machines, with the clients on another. A power loss drops what was not synced.

| journal, load, commit | faults | instances | violations |
| --- | --- | --- | --- |
| replicated, 3,000 a second, 07e3c39 | power loss of a settlement node, of a log leader, and twice of all; partitions, one-way too; clocks moved by -2 to +40 days; 5% loss with 10% repeated and 20% reordered; a pause; a disk of 20 operations a second; a machine destroyed and made anew | 823,149 | 0 |
| replicated, 4,000 a second, 19173ee | 21 faults drawn at random, three of them a power loss of all; then a machine destroyed and replaced at a new address, and a power loss in the same group | 838,667 | 0 |
| local, 3,000 a second, 7055eb7 | power loss of single nodes, and three times of twelve machines; a split; lost, repeated and reordered packets | 317,998 | 0 |

With replicated journals, verdicts were late for up to 4.0 s after one machine lost power, was paused, cut off or destroyed, for up to
5.3 s at a time behind the slow disk, and for 6.5 to 8.1 s after all lost power and were started again 1 to 3 s later.

## From d91ac8d to c64710b, 5 January 2027

What is called open here was open then.

### The last of them

These were made on 5 January 2027, each once, with a fresh seed and four cores of its own on one busy machine.
**No event was lost, no process died, and no verdict was wrong, early, reversed or repeated.** None was missing in a run that reached its end. The runs in bold failed.

| commit | runs, with the seeds that were given to `--scenario suite --only` |
| --- | --- |
| fa6ea66 | **`relapse` 457188** |
| e58f5b8 | `log-outage` 254612, `log-outage-local` 253399, `replace-running` 903309, `links` 88276, `restore-partition` 634263, `silent-ledger` 62901 |
| 3b39bf1 | **`disk` 637818**, **`crash` 200063**, **`hubs` 241602**, `huge-epochs` 845951, `restore-log-rules` 832953, `long-deadlines` 722193, **`busy-restart` 93286**, `loss` 488915, **`storm` 847428**, **`amend-rivals` 615593**, **`calm --timed` 527963** |
| c64710b | `restore` 476357, `return` 436118, `restore-partition` 617176, `replace` 434484 |

| run | what failed |
| --- | --- |
| `busy-restart` | after its failovers, the busy node [refused its ledger for want of room for its states](bugs/h27-a-node-had-no-room-for-its-states-past.md), and had not caught up 120 s later. This has since been fixed |
| `relapse`, `hubs`, `disk`, `amend-rivals` | just after the cold start and before any fault, verdicts took up to 7.6, 6.9, 5.8 and 9.9 s, where 5 are allowed. All were in time after every fault (P8) |
| `crash` | after everything was killed, one node's verdicts took up to 6.9 s. It was the only node whose lead was handed back while it caught up (P8) |
| `storm` | verdicts took up to 11.6 s after the cold start, and 8.8 s after the storm, with 11 processes (P8) |
| `calm --timed --nodes 5 --rate 200 --lean --crowded`, which is in no suite | 22 of 5,307 verdicts took up to 0.89 s in the first 2.2 s, and one took 523 ms at 8 s (P8) |

Leads are no longer handed back so early. [Run again](bugs/p8-five-epochs.md#a-lead-that-was-handed-back-too-early-fixed), most of these seeds held, but `storm`, `amend-rivals` and `calm --timed` were still late.
The cores were at least 93% busy whenever verdicts were late. In each cold start that took over 5 s, a lead was handed back to its first seat in the first seconds of the load.
Cold starts do not seem to have become slower: with the load of `partition`, in turns, three took 1.7, 1.5 and 4.9 s at 4bc91d4, and three took 2.6, 1.0 and 1.1 s at 6b7bc85. Only the slowest of each three had a hand-back.

In `replace-running` the old machine and its successor never both answered. That also held at 3b39bf1, outside the suite, when one seat of the log kept the old file and still heard the old machine.
In `links`, verdicts that needed the lost link took up to 3.7 s. `log-outage` held narrowly, with 4.99 s. With local journals and seed 5151 it [was late](bugs/w5-replaced-machine-wakes-up.md).

### Before those

Before those, 30 runs were made, each once, with a fresh seed and four cores of its own on one busy machine. They had 8,032,791 events and 5,790,624 instances.
**No event was lost, no process died, and no verdict was wrong, early, reversed, repeated or stuck.** None was missing, but for those of events lost to a declared gap.
The runs in bold failed. Of the rest of the suite only what this page lists was run, and nothing on separate machines.

| commit | runs, with the seeds that were given to `--scenario suite --only` |
| --- | --- |
| d91ac8d | `restore-partition` 2322, `log-outage` 586802, `replace` 496940 |
| a66200b | `return` 704093, `busy-restart` 470924, `hubs` 782268, `silent-ledger` 421875, `crash-hurried` 755020, `far-sites` 486337 |
| 97b008b | `jabs-random` 958106, `restore-log-rules` 676738, `hot-key` 141364, **`storm-routers` 172997** |
| 7318a02 | `change-after-burst` 283256, `cut-source` 879132, `long-deadlines` 696697, **`calm --timed` 688040**, `revoke` 778762, `loss-gap` 466154, `full` 727092 |
| 3cff4eb | `restore-log-closed` 554592, **`huge-epochs` 127197**, `amend-rivals` 22121, `disk` 187652 |
| e02b797 | `restore-log` 211103, `restore` 890736, `huge-texts` 126985, `loss-random` 890991 |
| 913e0c9 | `strangers` 18728, `loss` 22039 |

| run | what failed | now |
| --- | --- | --- |
| `storm-routers` | after two of three storms, 18,651 verdicts took up to 5.5 s, where 5 are allowed. Three nodes had taken no batch for up to 28 s, and the cores were 98% busy while they caught up. Each time a node's lead was handed back to its first seat meanwhile, and that node finished last | the same seed held once a stand-in kept its lead while catching up (P8) |
| `calm --timed --nodes 5 --rate 400 --crowded`, which is in no suite | 16 of 8,503 verdicts took up to 0.87 s, all in the first 2 s after a cold start | open (P8) |
| `huge-epochs` | the check was wrong: it expected evidence to show a field that no rule file declares | the check now reads the declarations, and the same record passes |

At e02b797, 300 simulated runs from seed 628824 also held.

Then the scenarios below were run in the same way, with 2,314,564 events and 2,356,559 instances. All held but `partition`.

| commit | runs |
| --- | --- |
| 5383b3e | `first-epoch` 628060 |
| fee4550 | `odd-keys` 34219, `leap` 319199, `closing` 68824, `deep-nesting` 162344, `overload` 374720, `dense-windows` 115514 |
| 451508e | `loss-blackout` 796427, `flap` 594839 |
| 4bc91d4 | `depose` 194247, `amnesia` 142054 |
| fa6ea66 | **`partition` 447932** |

In `partition`, 152 verdicts of the first 47 epochs took up to 6.9 s, where 5 are allowed. That was just after the cold start and before any fault, on full cores, while one node's lead was handed back to its first seat (P8).
Four earlier runs with that load took 2.5 to 4.5 s there. No verdict was wrong or missing, and none was late after a fault.

[The chores](../faultcheck/README.md#chores) held at 5383b3e. Two failed at first, and the checks were wrong: `retire` sealed an epoch that it took for a gap, and `watch` forbade writes to the verdict log, where the promise is of journals.
An independent review covered both corrections, and found them as strict as their promises. `watch` had left out `./obligo alert`, `explain` and `find`. It now has them, and held.
The journal has the runs of [six irregular workloads under overload](bugs/u2-verdicts-owed-at-full-size.md), and those of H1 to H5 with heaps of 3 GiB.

### What faults cost then

These are from the 30 earlier runs, at 200 to 1,000 payment events a second. No check fails for a figure under 5 s.

| | measured | target |
| --- | --- | --- |
| a leader was killed, paused or cut off, until verdicts that needed it were back within 5 epochs (5 failures) | 1.0 to 1.7 s, and up to 2.7 s in later runs | 3 s at the median, 5 s at worst |
| slowest verdict that did not need it | 0.39 to 0.93 s, and up to 1.4 s in later runs | 0.5 s, and 1 s to route round it |
| one of a group's disks was full | at most 0.37 s | 500 ms |
| everything was killed, and started again 2 s later | 14 to 17 s late after the attacks, and 30 s in `crash-hurried`, with its heavier load | |
| the log was away for 55 s, from when all was healthy again | at most 3.3 s, and 4.99 s in the latest run | 5 s |
| a subscription outlived its token (16) | at most 0.25 s | 1 s |

## From fb10a2f to a2ff721, 5 January 2027

These 38 were made on 5 January 2027, each once, with four cores of its own on one busy machine. Every seed was fresh, but for 93286, which had failed before.
They had 17,491,756 events and 11,861,684 instances, and 32 held. Those in bold failed, all by lateness.
**No event was lost, no process died, and no verdict was wrong, early, reversed, repeated or stuck.** None was missing, but for those of events lost to a declared gap.

| commit | runs, with the seeds that were given to `--scenario suite --only` |
| --- | --- |
| fb10a2f | `busy-restart` 93286, `restore-partition` 537074, `restore-log-rules` 183645, `hubs` 737272, `amend-rivals` 450538, `change-after-burst` 176715 |
| c85d817 | `far-sites` 305397, `log-outage` 811722, **`silent-ledger` 843968**, `pause` 446954, `overload` 43582, `hot-key` 899719 |
| d483332 | `dense-windows` 458074, **`long-deadlines` 976307**, `huge-epochs` 532381 |
| 264c85c | `jabs-random` 941388, `disk` 202758, `amnesia` 882447 |
| e01fa7e | `loss` 424020, `busy-restart` 739165 |
| e5af533 | `silent-ledger` 25244, **`long-deadlines` 904948**, **`calm --timed` 343142**, `crash` 31076, `partition` 489897 |
| 8258e49 | **`storm` 836410**, `flap` 666627, `relapse` 508976 |
| d33de7e | `restore-log` 576586, `calm --timed --change-rules` 882910, `loss-gap` 525078, `depose` 788936 |
| 76b8f48 | `restore-partition` 524626, `datagrams` 490651 |
| a2ff721 | `long-deadlines` 499169, **`hubs` 811476**, `replace-running` 790326, `restore-log-closed` 416224 |

| run | what failed | now |
| --- | --- | --- |
| `long-deadlines`, twice | a backlog drained ever more slowly, and after everything was killed its verdicts took up to 11.6 and 7.5 s, where 5 are allowed. The cores were not full | [fixed](bugs/p21-a-backlog-that-was-draining-took-turns.md) (P21). A fresh seed held at a2ff721 |
| `silent-ledger` | likewise, up to 5.4 s | the same seed held with that fix |
| `storm` | verdicts took up to 6.0 s after the cold start, and 9.3 s after the storm, with 11 processes on full cores | open (P8) |
| `hubs` | after leaders were killed, 190 verdicts of one node took up to 6.2 s. Its lead had just been handed back, and the cores were 98% busy | open (P8) |
| `calm --timed` | 6 of 5,504 verdicts missed five epochs: one of the first epoch took 0.7 s, and five took up to 522 ms some 8 s later | open (P8) |

The two timed runs are in no suite. Both had `--rate 200 --lean --crowded`. The first had `--nodes 5`, and the second `--nodes 4 --sites 2 --latency 20 --seconds 40`.
[The chores](../faultcheck/README.md#chores) held at e01fa7e, and so did 600 simulated runs from seed 218629831 at e5af533.

The rest of the suite was not run again, and nothing was run on separate machines. No scenario puts a partition back with its memory.
The journal also has the runs of [six irregular workloads under overload](bugs/u2-verdicts-owed-at-full-size.md).

### What faults cost in those runs

These are from the runs above, at 200 to 1,000 payment events a second.

| | measured | target |
| --- | --- | --- |
| a leader was killed, paused or cut off, until verdicts that needed it were back within 5 epochs (13 failures) | 1.3 s at the median, and up to 2.5 s. Once it was 5.3 s: no verdict then took a second, but one missed five epochs just after a change of rules | 3 s at the median, 5 s at worst |
| slowest verdict that did not need it | 0.36 to 0.67 s for a node's leader, and 0.85 to 1.9 s for one of the log | 0.5 s, and 1 s to route round it |
| everything was killed, and started again 2 s later | up to 28 s | |
| the log was away for 55 s, from when all was healthy again | at most 3.1 s | 5 s |
| one of a group's disks was full, in an earlier run | at most 0.37 s | 500 ms |
| a subscription outlived its token, in an earlier run (16) | at most 0.25 s | 1 s |

## At 34d3a75, 6 January 2027

These 31 were made at 34d3a75 on 6 January 2027, each once, with a fresh seed and four cores of its own on one busy machine. Most are those that had gone longest without a run.
They had 5,040,830 events and 5,404,209 instances. 30 held, and the one in bold failed by lateness.
**No event was lost, no process died, and no verdict was wrong, early, reversed, repeated or stuck.** None was missing, but for those of events lost to a declared gap.

| suite | runs, with the seeds that were given to `--scenario suite --only` |
| --- | --- |
| `faults` | `replace` 764944, `full` 405781, `revoke` 46259, `absence` 600359, `takeover` 57516, `loss-blackout` 923724 |
| `hostile` | `restore` 265897, `huge-texts` 4573, `strangers` 863945, `leap` 69014, `first-epoch` 834410, `odd-keys` 260530, `deep-nesting` 669648 |
| `regressions` | `return` 669223, `cut-source` 954882, `log-outage-local` 129231 |
| `tunings` | `lulls-random` 294836, `links` 752854, `closing-counts` 92782, `storm-halts` 78119, `storm-random` 905688, `crash-routers` 592626, `jabs-far-sites` 260513, `loss-random` 640576, `pause-counts` 140185, `loss-gap-counts` 573307 |
| `hurried` | `amend-hurried` 16866, `relapse-hurried` 571413, `disk-hurried` 115238 |
| none | **`calm --timed --nodes 5 --rate 200 --lean --bursts 8000` 721237**, `calm --timed --nodes 4 --rate 200 --lean --crowded --change-rules --seconds 40` 226015 |

A second judge, written from the contract alone and not kept in the project, then read the 29 records in which no history was lost. It agreed with the log on all
1,770,035 instances of 18 rules, and compared their 315,545 reasons with the events, which the fault check does not do.

| run | what failed | now |
| --- | --- | --- |
| `calm --timed --bursts 8000` | 178,743 of 189,458 verdicts missed five epochs, and came up to 5.3 s after their proof was sent. The cores were 98 to 100% busy | open (P8) |
| `lulls-random`, `storm-halts`, `jabs-far-sites`, by the second judge | 14 reasons, such as `primary at r1 +0, r2 +0, r0 +0`, named a node at which the state was not on. The verdicts were right | fixed ([W27](bugs/w27-a-reason-named-a-state-that-was-off.md)) |

[The chores](../faultcheck/README.md#chores) held too, and so did 500 simulated runs from seed 168713.
The cases that first showed W1 to W3, W5 to W10, W12 to W17, W19, H9 to H11, H13, H17, H18, X1 to X6, P1 and P5 were repeated outside the suite, and passed. That of P6 still fails.

The rest of the suite was not run again, and nothing was run on separate machines. No scenario puts a partition back with its memory.
This is what the faults cost in these runs, at 200 to 1,000 payment events a second.

| | measured | target |
| --- | --- | --- |
| a leader was killed or paused, until verdicts that needed it were back within 5 epochs (6 failures) | 0.9 to 1.5 s. Earlier runs had up to 2.5 s, and once 5.3 s | 3 s at the median, 5 s at worst |
| slowest verdict that did not need it | 0.31 to 0.44 s for a node's leader, and 0.85 to 1.4 s for one of the log | 0.5 s, and 1 s to route round it |
| everything was killed, and started again 2 s later | up to 28 s, in `crash-routers` | |
| the log was away for 55 s, from when all was healthy again | at most 3.8 s | 5 s |
| one of a group's disks was full | at most 0.37 s | 500 ms |
| a subscription outlived its token (16) | at most 0.24 s | 1 s |

## At fb01f45, 6 January 2027

These 14 were made at fb01f45 on 6 January 2027, each once, with a fresh seed and four cores on one busy machine. Some shared those cores with the checking of another record, at idle priority.
They had 6,751,872 events and 4,854,100 instances. 12 held, and the two in bold failed by lateness.
**No event was lost, no process died, and no verdict was wrong, early, reversed, repeated or missing.** That leaves out what `loss-gap` loses on purpose.

| suite | runs, with the seeds that were given to `--scenario suite --only` |
| --- | --- |
| `faults` | `hubs` 1545, `amend` 218333, **`storm` 834325**, `amnesia` 779669, `loss-gap` 50532 |
| `hostile` | `hot-key` 639918, `dense-windows` 890122, `silent-ledger` 110123 |
| `regressions` | `restore-partition` 117054, `restore-log-rules` 56287, `restore-log` 230291, `restore-log-closed` 540160, `busy-restart` 624523 |
| `tunings` | **`amend-rivals` 11276** |

| run | what failed | now |
| --- | --- | --- |
| `storm` | 190,383 verdicts and 27,329 of `undecided` took over 5 s in a healthy spell, with 14 processes on full cores. They took up to 7.4 s after the cold start. After the storm, late ones still came 21 s after all was healthy | open (P8). The same seed fails at 34d3a75 too, with 106,020 late verdicts |
| `amend-rivals` | after the cold start, and before any fault, three verdicts took over 5 s, with 12 processes on full cores. The longest wait after a proof was sent was 6.3 s | open (P8) |

A second judge, written from the contract alone and not kept in the project, then read 8 of the records. It agreed with the log on all
802,092 instances of 18 rules, and compared their 109,813 reasons with the events, which the fault check does not do. None about a state was false.
It objected to two others, in `hubs` and `amend`, which said that a node was closed. That was true, though the node closed after the last epoch in which the rule read it.

A change that declares an event now waits 5.5 s before it is agreed, so a strike just after the request no longer meets the agreement. `amend` and `amend-rivals` therefore strike at both moments.
In `amend`, seven of the nine later strikes came before the change's answer, and two within 0.1 s after it.

[The chores](../faultcheck/README.md#chores) held too. The rest of the suite and the simulator were not run again, nothing was repeated outside the suite, and nothing was run on separate machines. No scenario puts a partition back with its memory.

## At f3b74da, 6 January 2027

These 51 were made at f3b74da on 6 January 2027, on one busy machine. Each run of a suite was made once, with a fresh seed and four cores of its own, but five for an attack and eight for `storm`.
They had 14,249,601 events and 11,624,884 instances. 50 held, and the one in bold failed by lateness.
**No event was lost, no process died, and no verdict was wrong, early, reversed, repeated, stuck or missing.** That leaves out what `loss-gap-counts` loses on purpose.

| suite | runs, with their seeds. Those of a suite had its options, and `--crowded` |
| --- | --- |
| `faults` | `flap` 335568, `depose` 463338, `partition` 432941, `full` 487799, `disk` 626855, `relapse` 294805, `storm` 949428, `crash` 287923, `datagrams` 277279, `pause` 595372, `overload` 427961, `closing` 908688, `loss` 115322, `takeover` 558474, `revoke` 372016, `replace` 602021, `loss-blackout` 881680 |
| `hostile` | `huge-epochs` 402934, `long-deadlines` 841530, `change-after-burst` 963632, `huge-texts` 489847, `leap` 863615, `silent-ledger` 930983, `hot-key` 348976, `dense-windows` 593556, `deep-nesting` 998652, `odd-keys` 156460, `strangers` 605187, `first-epoch` 733617, `restore` 406349 |
| `regressions` | `return` 699368, `log-outage` 577234, `restore-partition` 951623, `log-outage-local` 635746, `replace-running` 461647, `busy-restart` 187218, `restore-log` 507984, `far-sites` 458750, `restore-log-closed` 628878, `cut-source` 647330, `restore-log-rules` 609378 |
| `tunings` | `lulls-random` 811609, `jabs-random` 431906, `storm-halts` 272476, `jabs-far-sites` 177831, `loss-gap-counts` 903675, `links` 6979 |
| `hurried` | `hubs-hurried` 899809, `amend-hurried` 52705 |
| none | **`calm --timed --nodes 5 --rate 400` 142362** on five cores, and then the same on eight, to find the cause |

| run | what failed | now |
| --- | --- | --- |
| `calm --timed` | 297 of 9,580 verdicts missed five epochs, all of the first 15 s after the cold start. They came up to 0.94 s after their proof was sent. Its 8 processes kept five cores 96 to 98% busy | open (P8). On eight cores, 57 to 77% busy, none was late |

`storm` [failed on four cores](#at-fb01f45-6-january-2027) before. That it held on eight does not show that this is fixed.

A second judge, written from the contract alone and not kept in the project, then read the records of `lulls-random`, `storm-halts`, `jabs-far-sites`. It agreed with the log on all
94,246 instances of the rules that it knows, and compared their 11,446 reasons with the events, which the fault check does not do. None was false.

[The chores](../faultcheck/README.md#chores) held too, and so did 1,000 simulated runs from seed 604118273.
The other 49 runs of the suite were not made again, nothing was repeated outside the suite, and nothing was run on separate machines. No scenario puts a partition back with its memory.
[A later page](fault-runs-before-the-last-check.md#what-faults-cost) has what the faults cost in these runs.

## Up to 2189a70, 6 January 2027

These 39 were made on 6 January 2027, on one busy machine: 12 at 2189a70, and the others while the last fixes were being merged. Each had a fresh seed and four cores of its own, or five for an attack. None is a second try at one commit.
They had 11,105,286 events and 10,284,127 instances. 36 held, and those in bold failed by lateness.
**No event was lost, no process died, and no verdict was wrong, early, reversed, repeated, stuck or missing.** That leaves out what `loss-gap` loses on purpose.

| commit | runs of the suite, with their seeds. Each had its options, and `--crowded` |
| --- | --- |
| 2189a70 | **`hubs` 789687**, `closing-counts` 483921, `pause-counts` 889069, `replace-running` 171884, `restore-log` 162321, `log-outage` 615739, `busy-restart` 689909, `log-outage-local` 482943, `return` 362039, `cut-source` 577834, `restore-log-closed` 358593, `far-sites` 210250 |
| 9f2ddbb | `change-after-burst` 252837, `restore` 488685, `leap` 803415, `restore-log-rules` 436550, `restore-partition` 716718, `crash` 495332, `disk` 869989 |
| 6cebea9 | `amend` 840066 |
| 8fbce1b | `restore-log-rules` 995429, `restore-log-closed` 494041, `restore-log` 784036, `restore-partition` 863780, `closing` 161840, `loss-gap` 557074, `loss-random` 89216, `crash` 790439, **`crash-routers` 369276**, `disk` 239047 |
| 136eede | **`restore-log` 354586**, `restore-partition` 663919 |
| 1eaef40 | `disk` 259634, `amend` 62788 |
| fd7e1fc | `hubs` 66715, `amnesia` 228514, `partition-routers` 16321, `storm-routers` 974969, `amend-rivals` 273516 |

| run | what failed | now |
| --- | --- | --- |
| `restore-log` | after the cold start, and before any fault, five verdicts of epoch 0 took over 5 s, with 8 processes on full cores. The longest wait after a proof was sent was 5.7 s. All held after the restore | open (P8). Its later runs had other seeds, and do not show that this is fixed |
| `crash-routers` | after everything was killed, 9,552 verdicts and 1,340 of `undecided` came over 5 s after all was healthy, and the last after 6.1 s. The cores were 93% busy, and the backlog drained steadily | open (P8, H1). It was not run again |
| `hubs` | after three rounds of kills, 731 verdicts and 10 of `undecided`, all of one node's backlog, came up to 5.4 s after all was healthy. Its 12 processes kept the cores 96% busy | open (P8, H1) |

To see whether the fixes since f3b74da had caused these, the load and seed of each were run before and after those fixes, the first two with no faults. These runs are not counted above.
With the first, the longest wait after a cold start was 2.0 to 3.1 s at f3b74da, and 1.8 to 2.5 s at 8fbce1b, in three runs of each. The cores were then 86 to 87% busy, against 88 to 91%.
With the second, f3b74da and 9f2ddbb ran side by side, twice. Once warm, the cores were 84 and 90% busy, against 81 and 90%.
`hubs` ran whole, side by side, at f3b74da and 2189a70. Both held, with the cores 86 to 97% and 84 to 95% busy after the faults, and waits of up to 3.2 and 0.7 s. So the fixes do not seem to be the cause.

[The chores](../faultcheck/README.md#chores) held at 9f2ddbb. Another 32 runs of the suite last held [at f3b74da](#at-f3b74da-6-january-2027), as did the simulator.
Not made at any of these commits were `absence`, `quick`, `jabs-routers`, `storm-random`, and 34 runs of `hurried`.
Nothing was repeated outside the suite, and nothing was run on separate machines. No scenario puts a partition back with its memory.
The journal has the runs of [six irregular workloads under overload](bugs/u2-verdicts-owed-at-full-size.md).

## From aa824d61 to eca768ac, 8 January 2027

These 28 were made on 8 January 2027, on one busy machine. Each had a fresh seed and four to seven cores of its own. 24 held, and those in bold failed by lateness.
They had 8,125,214 events and 7,705,469 instances. **No event was lost, no process died, and no verdict was wrong, early, reversed, repeated, stuck or missing.** That leaves out what `site-lost` loses on purpose.

| commit | core | runs of the suite, with their seeds. Each had its options and `--crowded`, and those with a star `--loans 30` |
| --- | --- | --- |
| aa824d61 | old | `restore-log` 81390, `crash` 819649 |
| aa824d61 | new | `backup`\* 831876, `pause`\* 409758, `closing` 874703, `disk`\* 485405 |
| b16bd0da | old | `log-outage` 583420, `replace` 983741 |
| b16bd0da | new | `loss`\* 319912 |
| b577587d | old | `restore-log` 554635, **`backup --timed` 975060**, `restore-log-closed` 910733, `site-lost` 666386, `restore-partition` 839122 |
| b577587d | new | `site-lost-spanning` 257837, `full`\* 639635 |
| 6d28e1cf | new | `hubs`\* 20680 |
| cef1c14a | old | **`storm` 993347**, `amend` 145461 |
| cef1c14a | new | `pause`\* 892400, **`site-cut-spanning` 210651**, `storm --journal local`\* 262111, **`backup --timed`\* 689117**, `site-cut` 873021 |
| 799a90c2 | old | `disk` 656735 |
| 799a90c2 | new | `disk`\* 97598 |
| eca768ac | old | `crash` 993475 |
| eca768ac | new | `crash` 5779 |

| run | what failed | now |
| --- | --- | --- |
| `storm`, old core | 5,992 verdicts of one node's backlog came up to 5.7 s after all was healthy. Its 14 processes filled five cores even before the storm | open (P8, H1). The first release [failed that load once in two runs](checking-grants-sites-and-the-store.md) |
| `site-cut-spanning`, new core | 15 verdicts took up to about 0.6 s, most of them while 18 processes on four cores took a change of rules. In quiet stretches the 99th percentile was 0.42 to 0.47 s | open (P8, P56) |
| `backup --timed`, both cores | 14 and 21 verdicts of the first two epochs after the cold start took up to 0.77 s. None was late during a backup in peace | open (P8) |

The rest of the suite, with every attack, and [the chores](../faultcheck/README.md#chores) were not run. They last held [before the control log existed](earlier-fault-runs.md#up-to-2189a70-6-january-2027).
Nothing was run on separate machines. No scenario puts a partition back with its memory, or uses a source or Kafka.
