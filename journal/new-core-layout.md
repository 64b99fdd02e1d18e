# How the new core is laid out, and what it lacks

The new core stands beside the old one (`monitor`), and shares no code with it but `transport`, `verdicts` and the `Monitor` interface. `--core new` chooses it. It is not the default, for the reasons at the end.
It is meant to have three paths over one logic: live, catch-up and durable. `InstanceState` has the legal moves. **The live path is not built**, so catch-up takes every new instance too.

## Read it in this order

| where | start at | does | why it is so |
| --- | --- | --- | --- |
| `logic` | `Evaluator`, `Facts`, `Residual` | facts in, a forecast out | [forecasts](logic-forecasts.md), [bound events](logic-bound-events.md) |
| `planner` | `Plan`, `Lookup`, `Query` | what each rule asks, named by content | [triggers and keys](planner-triggers-and-keys.md) |
| `protocol` | `Answers`, `Obligations`, `Peers`, `Answerer` | all that the roles know of each other | [frames](frames-of-the-new-core.md) |
| `engine` | `NodeMonitor.step`, `HubMonitor` | the order of work, leases, and the release of journals | |
| `engine.session` | `Sessions` | numbers batches, asks again after a restart, keeps each peer's credit, and chooses when and by which way to write | [catch-up](catch-up-in-the-new-core.md), [rounds](rounds-and-thin-flows.md) |
| `engine.rules`, `engine.owner` | `Plans`, `AskedBatch`, `Handover` | versions of the rules; answers as facts | |
| `engine.catchup` | `EventOwner`, `Job`, `ParkedInstances` | a node's instances | [catch-up](catch-up-in-the-new-core.md) |
| `engine.global` | `GlobalOwner` | `on epoch` and `on start`, at hubs | [global rules](global-rules-in-the-new-core.md) |
| `engine.settler`, `engine.join` | `Settler` | answers for one node, from an index of its journal | [settlers](settling-by-what-is-owed.md) |
| `engine.hub` | `Router` | answers for a group or a thin flow, by forwarding or from the members' feeds | [hubs](groups-at-hubs.md), [rounds](rounds-and-thin-flows.md) |
| `engine.durable`, `engine.store` | `DurablePath` | old instances, as rows of a store | [the durable path](the-durable-path.md) |

One hold goes like this. `EventOwner` declares its epoch to the pending set, and adds its instances to a `Job`. `JobLookups` makes an obligation of each lookup, and `Routes` puts that in the batch for its node, or for
its key's hub. `Sessions` carries the batch to an `Answerer`, and the answers back to `JobBatch`, which wakes the instances that have news. `Job` asks the `Evaluator`, and gives a proved verdict to the pending set.

Catch-up saves nothing. The log has what is open, and `JournalRelease` keeps every journal back to the first epoch that any owner could ask about.

`./obligo simulate --core new --seeds 1000` audits it under faults, and `--folder` in place of `--seeds` counts its time and bytes. `./obligo conform --core new` compares folders with their expected verdicts.

## What is not built

In the order in which we would build it:

1. **Opening a stored cluster of `647c8a0b`.** Pending sets are shared, but the old checkpoints, with their states and residuals, are not read.
2. **A bound on the heap.** Backlogs and absences are bounded by counts of instances. Nothing bounds young instances, the matches of one obligation, or what a settler has accepted.
3. **The live path.** It should merge an event's obligations for one key, send thin flows through hubs, and use verified fingerprints. Today an owner asks each node directly, so packets grow with the pairs of nodes that trade, and each key takes 12 bytes.
   It should open an epoch where `EventOwner.declareSome` does, and give an instance with a hole to `Jobs.add`. Test it against catch-up. H19 fails until a busy node does less for each event.
4. **Fairness between rules.** Jobs take turns, but a node starts no epoch while any job has news. So one costly rule delays the node's others, and `status` does not name it.
5. **Durability for every rule.** An instance that [the durable path](../docs/durable-path.md) does not take stays in a job, and holds back the trimming of all journals while it is open. So does a parked one. A residual is lost at a restart, and made again.
6. **Parts that travel whole.** The planner makes them (`Ability.PARTS`), but no settler judges one.
7. **What users have on the old core:** `explain`, `check --plan` and the metrics of obligations. A new version of the rules is compiled on the monitor's thread, and old plans are never dropped.
