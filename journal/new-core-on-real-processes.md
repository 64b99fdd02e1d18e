# The new core on real processes

## The problem

The new core was right in `backtest` and in the simulator, but had never met Ratis, sockets, a killed process or the clock. The host could not
run it: `JournalReplica` cast every monitor to the old `NodeMonitor`, mostly with `instanceof`. Another monitor would have passed those tests
silently, and the host would then have noticed no lost journal and no added event.

## Decisions

- **The core is a setting that is fixed at birth.** A choice for each process would allow a rolling trial, but the cores share neither packets
  nor checkpoints. `new` goes into the cluster's digest, so a data folder and a peer both refuse the other core, even if somebody edits
  `deployment.json`. `old` is written nowhere, so the default's files and digest are what they were.
- **The host asks a `NodeCore`.** Having the new core fill in the old `Pressure` was the smaller change, but ten of its thirteen components ration
  the old heap. The host needs only a `Standing` (the next epoch and the rulebook) and a reason to refuse a batch. The first version kept the
  standing in a volatile field of the engine, which `LayeringTest` forbids. The engine now reports it, and the host shares it.
- **No state store.** Followers have no copy, and journals are trimmed once rows are saved, so a failover would lose instances. `Durability.none` makes
  no rule a lasting one.
- **`explain` and `find` are refused.** They read the old core's plans. They were [ported later](explaining-on-the-new-core.md).
- **Each core works out the look-backs of a change from its own plans**, since those say what its journals keep.
- The rehearsal plays only the rules of the basic forms, on the cluster's own core.

## Checks

`replay --core new` gave the expected verdicts of all 13 conformance folders (8,392 instances), at the first try.

Two clusters were then fed at the pace of the clock for 60 s. In each, four processes were killed, two were paused for 4 s and two came back with empty disks,
half of them nodes and half hubs. A subscriber that followed throughout, and the log afterwards, had exactly the expected verdicts. Each ran once.

| workload | processes | verdicts | compared with |
| --- | --- | --- | --- |
| `ads`, seed 77, 12 nodes, 2,000 events a second, 200 rules | 15 | 141,998 | the reference oracle |
| payments with sums, `distinct`, `some` and `every`, 5 nodes | 8 | 22,043 | `backtest --core new`. The reference evaluator agreed on the 14,305 that it finished in 150 s |

A rule with a sum and a look-back, added by `rules apply` during a feed, also had the reference's verdicts from its start on.

## Time and bytes

`replay` of that `ads` trace (114,243 events) with no pacing, alternately, with all 15 processes on four cores of a shared machine. All verdicts were right.

| core | seconds | processor seconds | monitoring bytes an event |
| --- | --- | --- | --- |
| old | 37.5, 34.9, 39.1 | 139, 129, 145 | 31, 28, 33 |
| new | 32.6, 31.4, 29.4 | 121, 116, 108 | 55, 78, 74 |

The times include starting 15 cold JVMs, so they say little about the monitors. The bytes are over twice the old core's. Delay was not measured.

## Left to do

- A store on followers, a limit on the heap, the metrics of obligations, and a switch for [clusters of the old core](taking-over-a-cluster-of-the-old-core.md).
- A node compiles a new version of the rules on its monitor's thread.
- `node.deployment.Core` and `backtest.Core` should be one type.
