# How the new core is laid out, and what it lacks

The new core stands beside the old one (`monitor`), and shares no code with it but `transport`, `verdicts` and the `Monitor` interface. `--core new` chooses it. It is not the default, for the reasons at the end.
It has three paths over one logic: live, catch-up and durable. `InstanceState` has the legal moves.

## Read it in this order

| where | start at | does | why it is so |
| --- | --- | --- | --- |
| `logic` | `Evaluator`, `Facts`, `Residual` | facts in, a forecast out | [forecasts](logic-forecasts.md), [bound events](logic-bound-events.md) |
| `planner` | `Plan`, `Lookup`, `Query` | what each rule asks, named by content | [triggers and keys](planner-triggers-and-keys.md) |
| `protocol` | `Answers`, `Obligations`, `Peers`, `Answerer` | all that the roles know of each other | [frames](frames-of-the-new-core.md) |
| `engine` | `NodeMonitor.step`, `HubMonitor` | the order of work, leases, and the release of journals | |
| `engine.session` | `Sessions` | numbers batches, asks again after a restart, keeps each peer's credit, and chooses when and by which way to write | [catch-up](catch-up-in-the-new-core.md), [rounds](rounds-and-thin-flows.md) |
| `engine.rules`, `engine.owner` | `Plans`, `AskedBatch`, `SlowLanes`, `Handover` | versions of the rules; answers as facts; turns for costly rules | |
| `engine.live`, `engine.shapes` | `LivePath`, `Slab`, `Shapes`, `Outlook` | a node's new instances | [the live path](the-live-path.md), [a flat owner](a-flat-owner.md) |
| `engine.catchup` | `EventOwner`, `Paths`, `Job`, `ParkedInstances` | the moves between paths; instances that are recovered, have several steps or wait for long | [catch-up](catch-up-in-the-new-core.md) |
| `engine.global` | `GlobalOwner` | `on epoch` and `on start`, at hubs | [global rules](global-rules-in-the-new-core.md) |
| `engine.settler` | `Settler` | answers for one node, from an index of its journal | [settlers](settling-by-what-is-owed.md), [the join](a-settler-that-pays-by-the-match.md) |
| `engine.hub` | `Router` | answers for a group or a thin flow, by forwarding or from the members' feeds | [hubs](groups-at-hubs.md), [their tables](tables-and-time-at-hubs.md), [rounds](rounds-and-thin-flows.md) |
| `engine.durable`, `engine.store` | `DurablePath` | old instances, as rows of a store | [the durable path](the-durable-path.md) |

One hold goes like this. `EventOwner` declares its epoch to the pending set, and `LivePath` opens its instances in a `Slab`. `SlabOpener` merges their lookups into obligations, and puts each in the batch for its node or for
a hub. `Sessions` carries the batch to an `Answerer`, and the answers back to `SlabBatch`. `Inbox` moves each instance that has a match on to its next `Outlook`. `SlabJudge` gives a proved verdict to the pending set, and asks the
`Evaluator` where an outlook does not tell. In catch-up, `Job`, `JobLookups` and `JobBatch` do the same with the evaluator alone.

Neither the live path nor catch-up saves anything. The log has what is open, and `JournalRelease` keeps every journal back to the first epoch that any owner could ask about.

`./obligo simulate --core new --seeds 1000` audits it under faults, and `--folder` in place of `--seeds` counts its time and bytes. `./obligo conform --core new` compares folders with their expected verdicts.

## What is not built

In the order in which we would build it:

1. **The old core's tests.** [One fails](old-tests-on-the-new-core.md) on this one.
2. **The gate's time, bytes and delay.** [Each still misses](the-gate.md) on some workload.
3. **A whole bound on the heap.** Instances, batches and the keys of states have their shares. One instance's matches have none, nor has the past of states that a stored rule reads.
4. **Fairness at hubs.** A rule that is costly at its owner or [at a settler](costly-obligations-and-hot-keys.md) is late alone. One that is costly at a hub is not named, and may delay others there.
5. **Trimming behind everything.** [Every rule can be stored](every-rule-durable.md), but long look-backs, `journal: local` and a closed node's last instances hold back all journals.
