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
- **`explain` and `find` are refused.** They read the old core's plans.
- **Each core works out the look-backs of a change from its own plans**, since those say what its journals keep.
- The rehearsal plays only the rules of the basic forms, on the cluster's own core.

## Checks

`replay --core new` gave the expected verdicts of all 13 conformance folders (8,392 instances), at the first try.

