# Searches since 0.2.0, and what the fixes cost

Each search was by a model that had written none of the code, on real processes on one machine, for half an hour to an hour. The kinds are model-labelled. Each find has a file in [bugs/](bugs), or a line among [the cases with no test](bugs/cases-with-no-test.md).

| part | covered | found |
| --- | --- | --- |
| the core, at e2d2d397 | random rules under faults | nothing |
| clients, at e2d2d397 | sources, declarations, added nodes, the subscriber | 4 bugs, and 1 that was seen once |
| the operator's tools, at e2d2d397 | restores, with `pack` and with a lost site | 1 loss, 1 hang |
| the fixes of secrets | tokens, certificates, restores | 2 bugs of tokens |
| the new core | steps, states, changes of rules, added nodes and a switch of cores, with kills, pauses, silent ledgers and emptied disks; 109,000 instances | 1 wrong answer, 1 hang |
| clients | ledgers, three readers, sinks, the alerter, retention, two restores, wrong clocks | 4 losses, 1 wrong answer, 1 other |
| the operator's tools | upgrades, switches of cores, `move`, `replace`, added and retired nodes, backups; 369,000 verdicts | 1 wrong answer |
| the fixes of sources | the manual's examples, known writers, late triggers, failovers, bad input, a full disk | 5 wrong answers, 1 other |
| the fixes of replication and sites | restarts beside a dead machine, old disks, three sites lost in turn, copied disks | 1 hang |
| the fixes of Kafka and `backtest` | three brokers under faults, restores, 21 traces against 0.2.0 | 1 loss, 4 wrong answers, 1 hang |
| the fixes of the new core | upgrades with stored instances, busy keys, added fields, short retention, restores | 2 wrong answers |
| the core, at 32e096cd | 490,000 instances under kills, pauses, cuts and bad disks. Of the promises, 57 held, 11 broke by these finds, and 133 were not checked | 3 wrong answers, 1 hang, 1 other |
| clients, at 32e096cd | Kafka and HTTP under faults, restores with a sink, `backtest`, the console in a browser | 2 losses, 7 wrong answers, 1 hang |
| the operator's tools, at 32e096cd | a cluster of three days and a backup of thirty; moves with sources and a sink; `accept-loss` | 1 loss, 2 wrong answers, 1 hang, 1 other |
| the fixes of late events and writers | 48,600 verdicts with late events, resent posts, traces | 5 wrong answers |
| the later fixes of Kafka, and of changes | upgrades, large messages, abandoning, added nodes | 1 loss, 2 wrong answers, 1 hang |
| the later fixes of sites and backups | data of 0.2.0, second losses, partial backups, secrets | 2 losses, 1 wrong answer, 1 hang |
| the fix of H65 | eight shapes of rule, failovers of full nodes | 1 hang |
| the last fixes of late events and added types | random late events, logs with many types | 1 loss, 2 wrong answers, 2 others |
| the core, at 00813cf4 | 93,000 instances with late triggers, states, changes of rules, switches of cores and faults. Of the promises, 34 held, 6 broke, and 161 were not checked | 2 wrong answers |
| clients, at 00813cf4 | HTTP and Kafka sources, a sink through a restore, `backtest`, alerts in a real Prometheus | 2 losses, 4 wrong answers, 1 hang, 1 other |
| the operator's tools, at 00813cf4 | upgrades, lost sites, moves, retention, killed `backup`, `restore` and `pack`; roles, revocation and secrets in logs | 1 loss, 3 wrong answers, 2 hangs |
| the fixes of storage, restores and sites | data of 0.2.0, replacements under load, local journals | 1 wrong answer, 1 hang, 2 others |
| the fixes of late events and HTTP sources | 30,000 late events with a restart, an upgrade with unsealed events | 1 loss, 2 others. One of those let a revoked token cause gaps, and that part was undone |
| the fixes of backlogs and traces | an upgrade into a backlog of 264,000 events, rotated files | 1 wrong answer, 1 other |
| the last fixes, at 03ae19af | late triggers across changes of rules, second restores, a site replaced machine by machine | 1 wrong answer, 1 security hole, 1 other |

No search had idle cores for the promises of time. None interrupted `lose-site`, `move`, `rules apply` or a rotation of certificates.

## The checks at 00813cf4

All 177 reproductions of known bugs ran, on shared cores, and 169 passed. H121 and P2 showed, and are open. H1 and H5 could not carry their load, and three scripts of W52 and W121 need a layout that is no longer the default.
W124's could not close a node that had rightly halted: its journal is then compared with the log only by chance. With a pause before that close it passed.

The fault check's suites `features`, `regressions`, `sites` and `tunings` ran with the seed 298061, on four cores each. 43 of 49 runs held.
`crash-routers` found [a false reason](bugs/a-reason-took-trimmed-epochs-for-a-gap.md). `lulls-random`, `site-calm`, `site-cut`, `site-cut-spanning` and `site-lost-spanning` failed by lateness alone.
So did `kafka` 402602, on full cores, once backlogs were scanned. We do not know whether the scan added to that.

## What the fixes cost

`./obligo bench --nodes 40 --rate 200000 --rules 5000 --seconds 40` ran on 32 cores, at e2d2d397 and 54b22610 in turn. We allowed each run 150 s, which was too little, and the machine's host was busy.

| run | commit | wait for the host's processors | wrong | late | median, 99.9th percentile | cores | bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | e2d2d397 | 297 s | 0 | 55,030 | 154, 587 ms | 10.3 | 5.8% |
| 2 | 54b22610 | 1,247 s | out of time | | | | |
| 3 | e2d2d397 | 408 s | out of time | | | | |
| 4 | 54b22610 | 125 s | out of time | | | | |
| 5 | e2d2d397 | 57 s | 0 | 22,916 | 122, 519 ms | 8.6 | 5.9% |
| 6 | 54b22610 | 0 s | 0 | 0 | 108, 321 ms | 6.8 | 5.5% |

So in its one finished run the fixed build gave all 23 million verdicts rightly and on time. These runs cannot say which build is faster.

We ran it again with 270 s for each run, at e2d2d397 and bc09eafb. No verdict was wrong, of 23 million in each.

| run | commit | late | median, 99.9th percentile | cores | bytes |
| --- | --- | --- | --- | --- | --- |
| 1 | e2d2d397 | 44,742 | 119, 638 ms | 8.3 | 5.9% |
| 2 | bc09eafb | 0 | 115, 325 ms | 7.7 | 5.6% |
| 3 | e2d2d397 | 0 | 120, 328 ms | 7.9 | 5.6% |
| 4 | bc09eafb | 0 | 117, 324 ms | 7.7 | 5.6% |
| 5 | e2d2d397 | 0 | 117, 324 ms | 7.4 | 5.6% |
| 6 | bc09eafb | 0 | 116, 324 ms | 7.6 | 5.6% |

At 03ae19af we ran it for 15 s, and then `bench --folder` with 15 s of `orders` on 20 nodes, at 50,000 events a second with 1,000 rules. No verdict was wrong, of 9.9 and 1.2 million in each run.

| run | commit | Meridian: late | median, 99.9th percentile | cores | `orders`: late | median, 99.9th percentile | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | e2d2d397 | 638 | 123, 366 ms | 7.9 | 0 | 196, 622 ms | 8.1 |
| 2 | 03ae19af | 0 | 121, 336 ms | 7.9 | 0 | 199, 643 ms | 8.3 |
| 3 | e2d2d397 | 0 | 118, 331 ms | 7.8 | 0 | 193, 609 ms | 7.6 |
| 4 | 03ae19af | 0 | 117, 326 ms | 7.7 | 0 | 201, 686 ms | 8.3 |
| 5 | e2d2d397 | 0 | 117, 336 ms | 7.5 | 0 | 199, 652 ms | 8.7 |
| 6 | 03ae19af | 0 | 117, 346 ms | 7.8 | 0 | 194, 645 ms | 7.8 |

The percentiles include the warm-up. So the fixes cost neither workload anything that three runs can show. Neither has sources or local journals, which did get slower.
