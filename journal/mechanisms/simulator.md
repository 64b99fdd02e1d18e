# The simulator

These notes describe commit `718aee42`. The [manual](../../README.md#the-manual) describes the present.

The monitors have no I/O, threads or clocks of their own, so a whole cluster of them can run in one
process, in virtual time. `backtest` is that cluster with nothing going wrong. The simulator is the
same cluster with everything going wrong, chosen by a seed.

```sh
./obligo simulate --seeds 10000            # on all cores; exits 1 if any seed breaks anything
./obligo simulate --seed 4711 --shrink     # the least rules, events and faults that still break it
./obligo simulate --seed 4711 --keep case  # its rules and trace, as a workload folder
```

## What a seed chooses

- **Rules and a trace** on 3 to 9 nodes: the whole language, families of rules that share triggers,
  keys of every type, gaps, restatements, early closes and idle nodes, for up to 500 epochs.
- **Extremes**, if the seed is negative: texts that are easily confused or a million characters long, numbers
  at the edges, bursts of hundreds of events with one key, look-backs up to the longest allowed, high counts,
  and up to 66 nodes and 8 partitions.
- **A deployment**: sites, 1 to 3 partitions, either journal mode, and every setting of the monitor,
  down to 4-bit fingerprints, a history of two events and a checkpoint in every epoch. Each choice of `rendezvous` and `subformulas` occurs.
- **A mode**, unless `--mode` names one:

| mode | what goes wrong |
| --- | --- |
| `healthy` | nothing. A round trip between sites takes 40 ms, a save 10, a commit 20, that of its checksum 20, and a subscriber's read 20 |
| `silent` | one node dies, and stays away until the trace is over |
| `faulty` | packets are lost, repeated, reordered and held for seconds. Partitions, one-way too. Pauses. Crashes of nodes, of hubs and of everything at once, where a command in flight may or may not commit. Failovers that leave the old leader running. Lost local disks. Ledgers that stall or run far ahead. Clocks that are wrong in offset and in rate |
| `siege` | the same, but one node and one hub are hit up to 60 times in quick succession, under rules that must remember their past |
| `changing` | as `faulty`, on a longer trace, while up to four operators change rules and groups, and hubs take extra blows just then |
| `starting_now`, `language_starting_now` | as `changing` and `language_changing`, and most changes [start every rule at once](../starting-rules-now.md). Run only when asked for |
| `declaring` | as `changing`, and each change declares an event that journals hold before monitors know it. Run only when asked for |
| `changing_healthy` | the same changes with no faults; every verdict must be on time. Run only when asked for |
| `rendezvous`, `rendezvous_healthy`, `rendezvous_silent` | as `faulty`, `healthy` and `silent`, under rules that count repeated keys, with every [rendezvous](default-core.md#rendezvous) open whether or not it pays. Run only when asked for |
| `groups` | on 3 to 5 nodes, bursts of instances join states and events on one key at one group, some with no deadline. Their keys went on and off long before. Just after a burst one node crashes up to five times, closed or not, ledgers stall, a first gap comes, or a participant can read no message. Each directed link takes its own 10 to 40 ms, each ledger has its own phase, and a restarted monitor is slow for 6 s. Run only when asked for |
| `skewed` | as `faulty`, with the links, phases, slow restarts and unreadable messages of `groups`. Run only when asked for |
| `harsh` | as `skewed`, on every kind of random case. Monitors also die in the middle of a step, and successors start from an older checkpoint or an old copy of a disk. Some ledgers are always late, by up to 150 s, and some participants' packets take up to 3 s. Run only when asked for, as are the next three |
| `lanes` | as `harsh`, under rules about groups, while each hub tells its nodes of another number of lanes every three seconds |
| `harsh_changing` | as `changing`, with the further faults of `harsh` |
| `language`, `language_healthy`, `language_silent`, `language_changing`, `language_harsh` | as `faulty` and the other four, under rules with conditions, aggregates, order and bound events. They need `--core new`. Run only when asked for |
| `late_start` | as `faulty`, with those further faults, in a cluster whose first epoch has an unknown past. Each verdict must come once and be right, but its time is not checked |
| `losses` | as `faulty`, with those further faults, and local journals are lost whose ledgers then end the lost epochs as a gap. Any verdict may be undecided, and those of the lost nodes' events and of rules with no event may be missing. No other may be wrong, repeated or missing |
| `sites` | as `changing`, and all of a site goes at once, for up to a minute. Its hubs fail over, and its nodes are cut off or fail over too. Run only when asked for |
| `relayed` | as `faulty`, on 12 to 16 nodes whose hubs relay for each other. Whole sites are cut off with their hubs, whose leads move away and back |
| `lost_site` | as `faulty`, and one site's journals are lost together, and end as a gap. It is checked as `losses` is. Run only when asked for |
| `starved` | as `faulty`, with budgets so small that monitors put off nearly all their work. Run only when asked for |
| `cramped` | heaps of 0.1 to 4 MB, under rules with deadlines whose open instances do not fit. Ledgers are refused as by a process, and send the same batch again. They pause, monitors restart, and no node closes. Run only when asked for |
| `hostile` | nothing fails, but the seed picks one of fifteen attacks: hot keys, dense matches, nested windows, silent ledgers, a ledger far ahead, long deadlines, epochs at and over the limits, ever more keys of a state, or a flood of failures. Monitors and the log have a tenth of a core, each monitor a heap of 36 MiB, batches are refused by the code that a process uses, and two canary rules on the same nodes must stay on time. Run only when asked for |
| `loaded` | as `faulty`, under a variant of Meridian at up to 60,000 events a second. Its own oracle checks that every verdict comes, once, and is right. Run only when asked for |

`./obligo conform --core new --faults SEED FOLDER...` takes folders that have an `expected.jsonl` through the faults of `harsh`, so their rules may use any form of the language.
`tools/remove-guards` takes guards out of the new core one by one, and looks for a seed that then fails.

A journal refuses to read any epoch that its monitor has released, and a hub that restarts usually
gets a state machine that was loaded from a snapshot.

## What is checked

Every verdict is held against the **oracle**, a slow central evaluator that shares nothing with the
monitor. It gives the right verdict, and the first moment at which it could be known.

| invariant | says |
| --- | --- |
| `NOTHING_SAVED_IS_DROPPED` | every instance gets a verdict, once the faults are over |
| `VERDICTS_ARE_RIGHT` | it is the one that the whole trace gives |
| `VERDICTS_ARE_PROVEN` | met or broken is logged only when what is saved by then proves it |
| `EXACTLY_ONE_VERDICT` | there is no second one, and none without an instance |
| `WATERMARKS_ARE_KEPT` | no owner or router gets a match of an epoch for which it already holds that node's watermark |
| `NO_INSTANCE_OVERSLEEPS` | groups, skewed: every 70 ms each sleeping instance of an event or a subformula is progressed on the side, and that never decides it. Each open instance is also in exactly one of the states of `InstanceState` |
| `NO_VERDICT_WAITS_FOR_THE_CLOSE` | groups, skewed: the closes after the trace are held back until every verdict that needs none is logged, which must take under 300 s once the faults are over |
| `VERDICTS_ARE_ON_TIME` | healthy: met and broken reach a subscriber within 500 ms |
| `SILENCE_DELAYS_NOTHING_ELSE` | silent: what is decidable without that node takes 1,500 ms at most |
| `UNDECIDED_IS_NOT_EARLY` | the instance would have stayed unknown had the ledgers gone on otherwise. Two other futures are tried, for up to 40 verdicts a run |
| `UNDECIDED_IS_NOT_OVERDUE` | healthy: it comes within 1,500 ms of the end of all that it could read |
| `EVIDENCE_IS_TRUE` | the triggering event in the evidence is the real one |
| `CHANGES_ARE_ALL_OR_NOTHING` | a change of rules is in every partition or in none, as its operator was told. Each verdict is audited under its own version |
| `COSTLY_RULES_ARE_NAMED` | hostile: the status names the costly rule and no other, and abandoning it ends its instances within 5 s |
| `HEAPS_ARE_BOUNDED` | hostile: no monitor, weighed object by object, holds more than two thirds of its heap |
| `REFUSALS_ARE_NEEDED` | hostile: only a ledger that is over a limit, or has filled its own node or the one that it asks, is refused. It can always end its epoch |
| `FULL_HEAPS_COST_ONLY_TIME` | cramped: every batch is saved and every verdict comes, with never 30 s between one and the next |
| `NO_MONITOR_FAILS`, `MONITORS_COME_TO_REST` | none throws, and each says that it is done within 300 s of the last fault. A `starved` run with a tiny heap judges its events one after another, at the network's pace. While a verdict comes every 100 s it may take longer, by up to 2.4 s for each event if the heap holds one. It is also run in calm weather, where it has 100 s in all |

The simulator stops at the monitor's edge. Replication, disks, sockets and HTTP are not in it.

The oracle itself is tested against folders whose verdicts VeriMon computed.
`tools/compare-backtest` compares both it and `backtest` with any other evaluator.

## Finite processors and links

A simulated monitor can be given a `Capacity`. Its turns then take virtual time in proportion to the work that it counts and to its packets, and
its packets queue for a link of a finite rate. A run still repeats exactly. `backtest` uses no limits, nor does any mode but `hostile`, apart from the slow restarts of `groups` and `skewed`.
[finite-capacity.md](../finite-capacity.md) has the prices, which were fitted to the earlier engine, up to commit `e7836e7`.

## Counting bytes and timing the engine

```sh
./obligo simulate --workload meridian --nodes 400 --rate 2000000 --rules 5000 --seconds 10
taskset -c 0 ./obligo bench-engine --nodes 8 --rate 100000 --rules 5000 --seconds 30
```

The first places a workload on four sites as a real deployment would be, runs it, and checks every verdict. It prints the traffic of each kind
of link, the shares, the delay, and the median and largest load of each kind of participant (see below). `--report FILE` writes them as JSON, with the
course of each second. Traffic is counted as IP packets of at most 1,500 bytes: 47 bytes for each datagram on a busy link, where bare receipts
are counted too, and otherwise TCP's and TLS's headers and acknowledgements, from 136 bytes up. Handshakes are left out, and the log's copies are an estimate.

Each monitor has about one core and a link of 200 Mbit/s; `--cores` and `--link-mbits` change that, and take `Infinity`. The line `cores` gives
charged time, which is the same in every run, with measured time beside it. `--patience`, `--no-relay`, `--no-datagrams`, `--fingerprint-bits`, `--rendezvous` and `--subformulas` show what each saving is worth.

Connections are the peers that a participant exchanged packets with after the warm-up. CPU is its thread's, without the
collector, and is higher than in life where thousands of monitors share the caches. Heap is weighed object by object, for nine
participants of each kind from the idlest to the busiest. The simulator compiles the rules once, so they are weighed apart.
Monitors that are ready in the same millisecond run on all cores, with the same result as on one.

The second runs all monitors and state machines on one thread and gives events a second: with the rules
as written, with ten times as many, with a hundred times the shapes, and with deadlines a thousand
times longer. In that last case the verdicts are not checked. Each run begins with 60 seconds of events that are not timed
(`--warmup-seconds`), and the launcher gives this command a heap of 3 GB. All four took about five minutes on the earlier engine.

## Any workload folder

```sh
./obligo simulate --folder my-workload
./obligo simulate --folder my-workload --expect 8d52cf632582ad83    # quicker, if the checksum is known
```

The trace is read as it runs, and its first 40 epochs are the warm-up. Afterwards it is loaded into an oracle, which takes about 100 bytes an event.
Verdicts are checked and timed as in [a benchmark of a folder](benchmark-harness.md#any-workload-folder): all by their checksum, and a sample one by one.

## Recovery

```sh
./obligo simulate --folder my-workload --disturb surge
./obligo simulate --folder my-workload --disturb loss --target hub-3,depot007 --at 12
```

| `--disturb` | from second 8 (`--at`) |
| --- | --- |
| `surge` | for 10 s (`--for`), three epochs of the trace are sent as one. That uses up 30 s of the trace, and changes its checksum |
| `pause` | for 10 s the busiest node, or each `--target`, takes no turn. Its ledger goes on |
| `loss` | the busiest hub, or each `--target`, loses all that is not saved. Another replica leads 3 s later |
| `slowdown` | for 10 s every monitor, or each `--target`, takes five times as long over its work. With `--at 0` that is a cold start, and the usual bytes are those of the last second |

The last line says how long after the disturbance's end the last late verdict came, and compares the worst second's bytes an event with those before it.
A table gives each second's events, bytes, delays, cores and busiest participant. The exit status speaks only of the verdicts.
