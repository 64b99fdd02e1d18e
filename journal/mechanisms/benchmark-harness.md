# The benchmark harness

These notes describe commit `718aee42`. The [manual](../../README.md#the-manual) describes the present.

`./obligo bench` plays a synthetic payment network, or [any workload folder](#any-workload-folder), against real processes, in real time, and checks every verdict
against an oracle that shares no logic with the monitor. The monitor's times that this page mentions are of the earlier engine, up to commit `e7836e7`.

```sh
./obligo bench --nodes 40 --rate 200000 --rules 5000 --seconds 60 --report report.json
```

It runs 40 epochs of warm-up and then the `--seconds` that it measures. A second later it closes every node, and waits
for the last verdict. (Closing makes every open instance `undecided` at once, which at full size holds up the verdicts
around it by about 4 s; that is not steady load, so it is kept out of the delays.) It exits with 1 if any verdict was wrong. `./obligo generate` writes a workload as a folder, for `backtest`
or `replay`; its `--seconds` are the whole trace, so add 4 to get the events of a benchmark.

| option | does |
| --- | --- |
| `--workload` | `meridian`, or one of its variants below |
| `--nodes`, `--rate`, `--rules`, `--seconds`, `--seed` | the size. Full size is 400, 2,000,000 and 5,000. `--rules 1` is the hold rule alone |
| `--journal` | `replicated` or `local` |
| `--core` | `old` or `new` |
| `--warmup EPOCHS` | a longer warm-up, for JVMs to compile and connect. Over the first three quarters of what it adds to the usual 40, the rate rises from nothing. These epochs' verdicts are checked, and their delays appear only in `course`. The report states it |
| `--patience`, `--relay`, `--fingerprints`, `--datagrams` | how the monitor trades bytes for delay |
| `--start UNIX_SECONDS` | when epoch 0 begins, so that something else can run on the same events at the same time, as [the Flink job](../../baselines/flink/README.md) does |
| `--split PLACE` | reports delays apart for the instances that read these nodes |
| `--data DIR` | keeps the cluster's data and logs. `DIR/processes.json` lists the processes |

## The workload

Regions start payments, the busiest at about 6% of the total, with a burst every 20 s. A payment is `authorised` and
put on `hold` at its region, gets a `capture` or a `release` at a settlement node about 5 epochs later, and is then
`posted`. Eight kinds of fault each spoil one payment in 10,000. Meanwhile 300 shards hand over their primaries.

The rules are of eleven families: responses, absences, counts, precedence, chains, velocity limits, mutual exclusion
and recurrence. Most narrow their family by merchant, currency, channel or amount. A payment triggers 10.4 instances,
given a hundred rules or more. The number of shards follows the number of rules.

| variant | differs in |
| --- | --- |
| `holds-only` | a payment is just a hold and its capture or release; the rules are responses and mutual exclusion |
| `one-settler` | one settlement node takes everything |
| `unaddressed` | holds do not say where they settle, so rules look at the whole group |
| `scattered` | every node is a region and a settlement node, and any payment settles anywhere |
| `meridian-money` | a fifth of the captures come in parts, a tenth are refunded, and wires are confirmed. 18% of the rules are sums, ratios, order, and sagas of two and three steps. It needs the new core |

`./obligo bench days` plays [`meridian-days`](durable-path.md#figures), whose holds stay open for days.

## The report

| member | means |
| --- | --- |
| `events`, `instances` | of the steady part, like the traffic and the shares. `whole_run` has all of these with start-up and closing |
| `central_bytes` | what one collector would be sent: each node's epoch, with payload, as protobuf under zstd level 3, plus 136 bytes of headers. 49.7 bytes an event at full size |
| `lean_central_bytes` | the same with only the fields that rules can see. 23.6 bytes an event |
| `monitoring_bytes`, `copy_bytes` | IP packets between the processes, TLS included: for monitoring, and among replicas |
| `bytes_an_event` | `monitoring_bytes` over `events` |
| `byte_share`, `lean_share` | `monitoring_bytes` over `central_bytes`, and over `lean_central_bytes` |
| `total_share`, `message_share` | both kinds of bytes over `central_bytes`; `messages` over `events` |
| `obligations` | how many owners sent: `atoms` asked for matches, and `subformulas` carried a part of a rule whole |
| `kernel_check` | the same processes' bytes by their own count and by the kernel's, where `ss` is installed. Datagrams need `nft` and root as well: a table that only counts lives as long as the driver |
| `wrong` | verdicts mistaken, missing, extra or repeated, in the whole run. `verdicts` has each count, and examples |
| `failures` | what kept a driver from finishing. A run counts only if this is empty |
| `delay_ms` | from the end of the epoch that makes an instance decidable until the subscriber holds its verdict; for all, `met` and `broken`. It includes the last 40 epochs of warm-up; `steady_delay_ms` does not. An instance that only the closing ends is `undecided`, and has no delay |
| `saga_delay_ms` | the steady delays of the rules that have several [steps](../../docs/rules.md), by their number |
| `late`, `slowest` | how many steady verdicts took over 500 ms, and the hundred slowest, at most one for each owner and step of the `course` |
| `weather` | on many machines: how far their clocks were apart, and the network's outages (see below) |
| `ack_ms`, `steady_ack_ms` | from the end of an epoch until its batch is acknowledged |
| `driver_lag_ms` | from the end of an epoch until its batch was handed to the client. It is part of both figures above |
| `cpu_s`, `steady_cores` | of all the monitor's processes. The drivers' own, from epoch 0 on, is `driver_cpu_s` |
| `busiest_node`, `busiest_log` | the process of each role with the most `steady_cores` |
| `threads` | `steady_cores` by what the threads work for: `monitor`, `links`, `storage` (Ratis, copies and applying the log), `clients`, `collector`, `compiler` and `other`. It needs Linux, and counts only processes whose driver is on their machine. Each of `processes` has the same |
| `hub_work` | the most that one process spends on relaying, rendezvous and the log: all of a log process's threads but its compilers. So it includes the collector, subscribers and the rules of `on epoch` |
| `max_rss_mib`, `median_rss_mib` | of the processes' peaks. `processes` lists each |
| `course` | for each second: delays of what became decidable in it (rounded up by at most 6%), cores, memory and `bytes_an_event`. Runs of over 320 s use longer steps |

The load is open: epochs end every 100 ms whether or not the monitor keeps up, so falling behind shows as delay.

## On many machines

Each machine needs Java 25, `./obligo` with its `build/` folder, and a clock that is right to a second or so. Before the start,
each driver asks the first machine's driver the time, and keeps to that. `verdicts.early` counts verdicts that still seemed to come
before they could.

Drivers also send their two neighbours a datagram every 20 ms, at the UDP port with the number of the machine's first HTTP port. A
silence of 100 ms is an **outage**, and so is a timeout of any of the machine's TCP connections. The report's `weather` lists them, and says how many late verdicts were under way during one,
beside the share of all epochs that were. Nothing is taken out of the delays.

```sh
# Once. A machine is NAME[,SITE[,HOST]]. It prints each machine's processes.
./obligo bench plan run --nodes 40 --rate 200000 --rules 5000 --seconds 300 \
  --machines m{1..5},east m{6..10},west \
  --settlement-machines s1,east s2,west --log-machines l{1..3},east l{4..6},west

# Copy run/ to every machine. Then, on each:
./obligo machine run/deployment.json m1 --restart &
./obligo bench drive run m1 --start 1800000000 --part m1.json

# Gather the parts.
./obligo bench merge parts/*.json --report report.json
```

- `--start` is the Unix time at which epoch 0 begins, the same for all. Leave four minutes for the processes to start; a driver says if it was late.
  Without `--start`, a driver prints `ready` when it is, and reads the time from standard input. A script can then start the run five seconds after the last is ready.
- `--large-machines` are of twice the size, and get the busiest regions. `--most-nodes 4` keeps a two-core machine from being crowded.
- Every machine needs exactly one driver, those of the log too, since a driver also reads the processes' counters.
- A driver generates only its own nodes' events. At full size one took 0.15 of a core on average. On a small machine
  with quiet nodes, give it `OBLIGO_JAVA_OPTS="-XX:+UseSerialGC -XX:TieredStopAtLevel=1"`, so that it compiles less.
- A driver generates, judges and encodes each epoch five seconds ahead. In our runs those threads had `renice 10`; the ones that send and time did not. It sends an epoch of over
  20,000 events in parts, as the epoch goes by. A ledger that encodes and sends 100,000 only when the epoch ends [adds about 100 ms](../one-busy-node.md).
- The driver of a node with a million events a second needs three cores and a fixed heap of 12 GiB, so run it on another machine.
- Where some nodes are busy, each process [rehearses](../../docs/deploying.md) before its first start, and each machine makes a start-up cache once for
  the build. Allow three minutes for both on slow machines. A few verdicts of the first seconds may still be late; `--warmup 440` leaves them out.
- A cluster runs once. For another run, copy a fresh `run/`. It holds every process's key, so it suits only a test.

### With faults

A driver follows its nodes to whichever replica leads, and carries counters over restarts. To lose whole machines,
run the drivers elsewhere: `bench drive run m1 m2 m3` takes several machines from anywhere, though without the kernel's
counts. Give every driver the same `--split s00`, and `delay_ms` and `course` divide the instances into the
`dependent`, which start at that node or whose formula reads it, and the `independent`.

## Any workload folder

```sh
./obligo bench --folder my-workload --report report.json
```

The trace's first 40 epochs are the warm-up. All batches are encoded before the start, and a batch is sent in the epoch that it names.

A verdict depends on other nodes' events, which a driver may not have. So drivers only record their verdicts, and they are checked afterwards:

- **All verdicts, by a checksum.** It is the sum, modulo 2^64, of a hash of the text `rule node epoch index verdict`, with `-` for what is absent. The hash is FNV-1a of 64 bits,
  followed by one step of SplitMix64. The report's `checksum` must equal the one given with `--expect`, or else that of the project's oracle, which also names the rules that differ.
  A `wrong` above 0 is a lower bound.
- **Every `broken` and one `met` in 128, one by one.** The oracle gives each its decidable epoch, and so its delay. `delay_ms`, `late` and `course` are of these alone.

On many machines, the deployment is the one that `./obligo place` makes, and each machine needs only its own nodes' traces.

```sh
# Once. A few seconds of trace tell it how busy each node is.
./obligo place my-workload --data run --machine m1,east --machine m2,east --machine m3,east

# Copy run/ and the folder's rules to every machine. Then, on each:
./obligo bench nodes run m1      # the nodes whose files must be in my-workload/trace
./obligo machine run/deployment.json m1 &
./obligo bench drive run m1 --folder my-workload --epochs 600 --start 1800000000 --part m1.json

# Gather the parts where the whole trace is.
./obligo bench merge parts/*.json --folder my-workload --report report.json
```

A part takes about five bytes for each sampled verdict. The merge needs about 100 bytes of memory for each event. With `--expect` and no `--folder` it needs no trace, and gives no delays.

A full-size trace takes minutes to judge. If another evaluator has done that once, give its checksum with `--expect` and its sample with `--rulings FILE`. The folder then needs
only its rules, and the merge takes seconds. The file has a line `rule node epoch index verdict decidable` for every `broken`, and for each `met` whose hash is a multiple of 128.
A verdict that rests on a batch with `through` may then be counted as `early`.

## Long runs

`tools/long-run` runs a benchmark on this machine, and meanwhile samples live heaps and disk use, kills processes and times their
return, or takes a node and both its replicas away. It needs Linux and Python 3.

```sh
tools/long-run /tmp/absence --nodes 12 --rate 40000 --rules 5000 --warmup 200 --seconds 760 --away s00 60 600 --sample 300
tools/long-run /tmp/hour --nodes 12 --rate 40000 --rules 5000 --seconds 3600 --set verdict_retention_mib=32 \
  --kill r001 800 --kill r001 3400
```

The absent node's replicas get processes of their own, so that no other journal goes with it. Counting a live heap stops its process
for a full collection, which can cost an election; to measure delays, use `--sample 0`. The figures are in
[long-absences.md](../long-absences.md) and [running-for-hours.md](../running-for-hours.md).
