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

## Each promise's result at 718aee42

The ids are those of [the promises](../docs/promise-checks.md). "By hand" means that a model tried it from outside, with no program that repeats it.
These had no check from outside: S3, S12, V20, T5, C7, C11, C12, R13, R14, R15, R16, A8, O12, O16, O17, B4, B6, B8, G6, K1, K2, K3, K4, K5, K6, K7, K8, K9, N6, N7, N8, N10, N11.

| id | result | commit |
| --- | --- | --- |
| S1 | held in every run | 71e3715b |
| S2 | held in `crash` and `storm-random` on the new core. On the old, in `crash` at aa824d61; `storm` at cef1c14a; `relapse` at f3b74da | f3cf3f73 |
| S4 | held in `disk`. Likewise `amnesia` at fd7e1fc; `relapse` at f3b74da | 799a90c2 |
| S5 | held in `log-outage-local`, `replace-running`. Likewise `loss-random` at 8fbce1b; `loss`, `loss-blackout` at f3b74da | 2189a70 |
| S6 | held in `loss-gap`. Likewise `loss-gap-counts` at f3b74da | 8fbce1b |
| S7 | held in every run | 71e3715b |
| S8 | held in every run that checks it | f3cf3f73 |
| S9 | held in `partition-routers`. Likewise `flap`, `depose` at f3b74da | fd7e1fc |
| S10 | held in `full`, and at 34d3a75 by hand for the case of H11 | f3b74da |
| S11 | held in `disk`. Likewise `relapse` at f3b74da. At 34d3a75 it held by hand for the case of H13 | 9f2ddbb |
| V1 | held in every run | 71e3715b |
| V2 | held in every run | 71e3715b |
| V3 | held in every run | 71e3715b |
| V4 | held in every run | 71e3715b |
| V5 | **broken** (H3, H56, U11), where a heap is too small. The five large runs are U2. Held in every run | 2189a70 |
| V6 | **broken** (H3, H56, U11, P48), where a heap is too small. No verdict was seen to be stuck, but the two runs of D5 were too late to rule that out | 2189a70 |
| V7 | held in `pause-counts`. Likewise `partition-routers`, `storm-routers` at fd7e1fc; `pause` at f3b74da; `absence` at 34d3a75 | 2189a70 |
| V8 | held in every run, also `change-after-burst` at 9f2ddbb | 2189a70 |
| V9 | **broken** (P8, H1) on full cores, with the other verdicts of D5: in `crash` on the new core, and earlier in `hubs` and `crash-routers` on the old. Held in every other run | f3cf3f73 |
| V10 | held in every run | 71e3715b |
| V11 | held in `far-sites`, `log-outage`, `log-outage-local`, `busy-restart`. Likewise `loss-random` at 8fbce1b; `storm-routers`, `partition-routers` at fd7e1fc. `crash-routers` at 8fbce1b was only late | 2189a70 |
| V12 | held, in 1,000 simulated runs | f3b74da |
| V13 | held in every run that checks it, also `closing-counts`. Likewise `closing` at 8fbce1b | 2189a70 |
| V14 | held in `first-epoch`, `flap` | f3b74da |
| V15 | held in every run | 71e3715b |
| V16 | held for 11,446 reasons, in `lulls-random`, `storm-halts`, `jabs-far-sites`, which had shown W27. Only those of fixed rules were read, and none about a state's past | f3b74da |
| V17 | no wrong verdict in `flap` or `depose`, which proves little | f3b74da |
| V18 | held in `odd-keys`, which cannot measure so small a chance | f3b74da |
| V19 | held for `backtest`, on one example | 9f2ddbb |
| D1 | **broken** (P8) on full cores, and (U11, P48) where a heap is too small. `calm --timed` failed on five cores, after its cold start, and held on eight with the same seed (at most 369 ms) | f3b74da |
| D2 | **broken** (P8): in `backup --timed`, on cores that a test suite shared, the first verdicts took up to 1.9 s on the old core, and 0.95 s on the new. On full cores it has been over 6 s | f3cf3f73, e9139ab4 |
| D3 | **broken** (P8); not checked again | 79f4c43 |
| D4 | **broken** (P8, and H6 at a peer that is half full): with 8 processes on 4 full cores, 178,743 of 189,458 verdicts missed five epochs, and came up to 5.3 s after their proof was sent. At 97b008b it held for 12,000 events with three simple rules | 34d3a75 |
| D5 | **broken** (P8, H1) on full cores: late verdicts still came 17 s after all was healthy in `crash` on the new core, and 19 s in `storm` on the old. Held in the other runs | f3cf3f73, e9139ab4 |
| D6 | **broken** (P6, P2). Slow disks make it take longer. In `pause-counts`, all 3 were back in 0.9 to 1.3 s. After a kill on full cores (P8), it took up to 4.2 s in `crash` at 9f2ddbb, and once 5.9 s in `crash-routers` at 8fbce1b. `takeover` last held at f3b74da | 2189a70 |
| D7 | **broken** (P2, P40, P47, U7). As a figure of `pause-counts`: at most 0.5 s while a node's leader or ledger was away, and 0.87 s for a leader of the log. In `crash` at 9f2ddbb, on full cores, 0.72 and 1.7 s | 2189a70 |
| D8 | held in `links`: verdicts went round in at most 4.4 s. At 34d3a75 it also held by hand, for the case of P1 | f3b74da |
| D9 | held in `partition`, `datagrams` | f3b74da |
| D10 | held in every run that checks it | 2189a70 |
| D11 | held in `hot-key`, `dense-windows` | f3b74da |
| D12 | held in every run, also `busy-restart`. None of those had a group whose disks all stay slow | 2189a70 |
| D13 | held in one light run, with one site. **Broken** (P8) at a node whose ledger leaps ahead just then | 34d3a75 |
| D14 | **broken** (P8) as a figure of `far-sites`: up to 1.6 s after the cold start, on full cores, and at most 0.46 s in its later spells. At c85d817 it held in one light run at 20 ms | f3b74da |
| T1 | **broken** (P9): 26% at 250 events a second for each node. Held at 5,000 (1.9%). Simulated | f3b74da |
| T2 | **broken** (P9): 32% on Meridian at the low rate. Held at 5,000 (5.8%). Simulated | f3b74da |
| T3 | **broken** (P9); not checked again | 79f4c43 |
| T4 | H1: no process died with heaps of 3 GiB. Traffic was not measured | 14f708a |
| T6 | held, for what the console, Prometheus and `./obligo alert` read of an idle cluster. Those reads do write to the replicated log of each partition | 9f2ddbb |
| C1 | held in every run that checks it | f3cf3f73 |
| C2 | held in `restore` | 9f2ddbb |
| C3 | held, for another cluster | 34d3a75 |
| C4 | the first part held in every run, and at 34d3a75 by hand for the cases of W13 and W17. The second holds in the simulator (`GrantTest`) | 2189a70 |
| C5 | held in `cut-source`. Likewise `crash` at 9f2ddbb. At 34d3a75 it held by hand for the cases of W14 and W16 | 2189a70 |
| C6 | held by hand for the case of W15, and not checked otherwise | 34d3a75 |
| C8 | held in every run that checks it | 2189a70 |
| C9 | held, for reads that do not follow, with no fault | 9f2ddbb |
| C10 | not checked. W26, which broke it, is fixed |  |
| R1 | held in `storm` on the new core, and `quick` on the old. Likewise `amend` at cef1c14a; `amend-rivals` at fd7e1fc. No run puts a partition back with its memory, as U10 needed | 71e3715b |
| R2 | held in `closing-counts`, `pause-counts`. Likewise `crash`, `disk` at 9f2ddbb; `amend` at 6cebea9; `amend-rivals` at fd7e1fc | 2189a70 |
| R3 | held in `amend-rivals` | fd7e1fc |
| R4 | held in `closing-counts`, `pause-counts`. Likewise `change-after-burst`, `crash`, `disk` at 9f2ddbb; `amend` at 6cebea9; `amend-rivals` at fd7e1fc | 2189a70 |
| R5 | held in `closing-counts`, `pause-counts`. Likewise `crash`, `disk` at 9f2ddbb; `amend` at 6cebea9; `amend-rivals` at fd7e1fc | 2189a70 |
| R6 | held in `closing-counts`, `pause-counts`. Likewise `crash`, `disk` at 9f2ddbb; `amend` at 6cebea9; `amend-rivals` at fd7e1fc | 2189a70 |
| R7 | held | 34d3a75 |
| R8 | a node that has not heard of the event, and cannot reach the control log, answers 503. No added event got a 400 in `closing-counts`, `pause-counts`. Likewise `crash`, `disk` at 9f2ddbb; `amend` at 6cebea9; `amend-rivals` at fd7e1fc | 2189a70 |
| R9 | held in `disk` | 9f2ddbb |
| R10 | held | 34d3a75 |
| R11 | held in `change-after-burst`. Likewise `hot-key`, `dense-windows` at f3b74da | 9f2ddbb |
| R12 | held | 9f2ddbb |
| L1 | **broken** (H6, H53, H63, U9), where a heap is too small. No process died in any run | 2189a70 |
| L2 | **broken** (H3, H56, U11). Held in every attack that was run | 9f2ddbb |
| L3 | held in `leap`. Likewise `huge-epochs`, `huge-texts` at f3b74da | 9f2ddbb |
| L4 | held in `long-deadlines` | f3b74da |
| L5 | **broken** (H6, P40, P47), where a heap is too small. Held in `silent-ledger`. `absence` last held at 34d3a75 | f3b74da |
| L6 | held in `overload` | f3b74da |
| L7 | **broken** (U8), if all others are silent. Held in `leap` | 9f2ddbb |
| L8 | held in `deep-nesting` | f3b74da |
| L9 | **broken** (U9, H63); not checked again | 79f4c43 |
| L10 | held in every run | 71e3715b |
| L11 | held in `long-deadlines`, `huge-epochs` | f3b74da |
| L12 | not checked. U4: an epoch that escapes the limit on instances is now judged in slices |  |
| A1 | held, for every route | 34d3a75 |
| A2 | held, for every route | 34d3a75 |
| A3 | held in `revoke`, and at 34d3a75 by hand for the case of X5 | f3b74da |
| A4 | held in `revoke`. At most 0.25 s, of 16 | f3b74da |
| A5 | held for TLS and plain HTTP. DTLS, and speaking for another's seats, were not tried. Since P1 was fixed there is one exception: a replica of the log passes packets on in their senders' names | 9f2ddbb |
| A6 | held in `strangers`, and at 34d3a75 by hand for the case of X3 | f3b74da |
| A7 | held in every run that checks it | 2189a70 |
| O1 | held: no run was `settled` with a verdict missing | 2189a70 |
| O2 | held | 9f2ddbb |
| O3 | held in `return`, `replace-running`. Likewise `replace` at f3b74da. At 34d3a75 it held by hand for the case of W5 | 2189a70 |
| O4 | held in `restore` | 9f2ddbb |
| O5 | held in `restore-partition`. Likewise `restore-log`, `restore-log-closed` at b577587d. Three cases are not found out | e9139ab4 |
| O6 | held, also with a new host. Peers of another format or birth were not tried | 9f2ddbb |
| O7 | held: 387 stories with a verdict in `crash`, and 274 in `pause` on the new core. At 97b008b so did `find` by hand. In a long log, `find` says `unknown` of open instances and of verdicts that were logged very late (U6) | aa824d61 |
| O8 | held by hand: it left a process that was cut off (W14), and a lost link stalled no node (P1). The false `ObligoNodeStalled` during a fast replay is fixed, but was not checked from outside. Counting once was not checked | 34d3a75 |
| O9 | held in every run | f3cf3f73 |
| O10 | held, for two errors | 34d3a75 |
| O11 | `resume` held. The example last held at 34d3a75 | 9f2ddbb |
| O13 | held, for the example of each route that it describes, at every process | 9f2ddbb |
| O14 | held. No write failed and no journal was trimmed, as P10 needed | 9f2ddbb |
| O15 | held in `backup`, on both cores. With `--timed`, only the cold start was late (D2) | f3cf3f73, e9139ab4 |
| B1 | held on both cores. `--timed` failed only for the cold start (D2) | f3cf3f73, e9139ab4 |
| B2 | open loans came through. A month was not checked | e9139ab4 |
| B3 | no pins were left. What is copied was not checked | cef1c14a |
| B5 | as O5. By hand, a copy of a running cluster halted and said so. `accept-loss` was not checked | cef1c14a |
| B7 | held by hand: 16,001 old verdicts stood, and 4,020 new ones were right | cef1c14a |
| G1 | not checked. As a figure, the new core with `journal: sites` had only 30 to 80 ms to spare at the 99th percentile | cef1c14a |
| G2 | **broken** (P8, P56) in `site-cut-spanning` on the new core: one verdict took 0.58 s. Held in `site-cut` on the new core at cef1c14a (1.8 s), and in `site-lost` on the old at b577587d | e9139ab4 |
| G3 | on the new core, held in `site-cut-spanning`. At cef1c14a it held for a cut of 10 minutes, but was **broken** (P8, P56) in `site-cut-spanning`, where 3 verdicts took 0.51 s | e9139ab4 |
| G4 | held in `site-lost` on the old core, and `site-lost-spanning` on the new | b577587d |
| G5 | held in both, on the new core. Ledgers waited at most 1.2 s | b577587d, cef1c14a |
| N1 | promises 1 to 3 held in all its runs. In `crash`, the last backlog outlasted its healthy spell (D5), so that run cannot rule out a stuck verdict. No attack was run | f3cf3f73 to 71e3715b |
| N2 | held in those three, and `storm` had `journal: local` | cef1c14a, 6d28e1cf |
| N3 | held in both. `disk` does not aim at the store's own files | aa824d61, b16bd0da |
| N4 | held in `full` | b577587d |
| N5 | held with a few thousand stored instances. After a log leader's kill in `backup`, short rules took 1.4 s and stored ones 4.5 s. In `backup` at e9139ab4, all were back in 5.4 s | cef1c14a |
| N9 | **broken** (H81, H89, ported tests, large epoch); not checked from outside |  |
