# Late verdicts with nothing failing

**Problem.** Of 2,000 seeds in each healthy mode of the simulator, `healthy` had no late verdict, `changing_healthy` had three seeds with some, and `rendezvous_healthy` two.
The first guess, that a hub waits for a new version's compilation, was wrong. A trace of every message showed three causes.

| seeds | delay, ms | cause | now |
| --- | --- | --- | --- |
| 940478, 941191 | 545 | A ledger sealed some 160 epochs at once. Its history forgot those that its feeds had yet to send, so they skipped, and the rendezvous gave back all that waited. Several ledgers did so in a row, and each time the round trips began again | A history keeps what its feeds need, within a quarter of `history_events` |
| 2053 | 613 | A ledger leapt during a change of rules. The hubs followed it past the change's limit, learnt of the version too late, and all started again | A hub starts no epoch beyond its partition's limit |
| 1260 | 772 | A rule that looks back sends obligations that are due before their own epoch. A router that had not heard from the node lately covered each with an old watermark, and then could not raise that until the answer came. By then it had covered the next | Such an obligation is covered only when its node has answered |

For the last we first held back every obligation that was due by the node's known watermark. That alone left 578 ms, and cost 2% more packets on `ads`.

The present three cost nothing at 100 nodes: `ads` takes 15.948 bytes an event in 16,648 packets a second, and `orders` 11.440 in 20,896, both as before.
Afterwards 600 fresh seeds each of `healthy` and `changing_healthy` held, and 1,150 of the modes with faults.

**Still late then,** and [since mended](bugs/p7-restate-taken-for-fresh-news.md). In seed 2800 of `changing_healthy` the first epoch's verdicts take 507 ms. The change comes as the ledgers begin, so the partition counts as idle and names a limit
with no margin. Owners are past that when they hear of it, and start again.

**The audit does not know one exception.** In seed 1312 an instance of a costly rule becomes undecided when the rule is changed, as [changing rules](../docs/changing-rules.md) then said. That was a [defect](bugs/w4-a-change-of-rules-gave-up-instances.md).
The audit calls that wrong. We left it so, since an audit that excused the reason would believe any monitor that gave it.

## A review of the routers' threads

We found no race. Shards share the rounds, which only the main thread changes and only while they wait; plans, whose caches are concurrent; and the traffic listener, which in a process ignores them.
No part of a message is taken until all can be, and a restart drops what was posted. The multiplexer took two kinds of malformed head for sound ones, and now refuses them. `MultiplexerTest` has all this.

With 0 to 3 threads, 3,400 seeds of the modes `faulty`, `siege`, `rendezvous` and `changing` held. So did 450 in a trial where shards ran on real threads, and each participant drew its own `router_threads`.

## A review of changed fault tests

| test | finding |
| --- | --- |
| `CheckedRun`, `RoutedCluster`, `SamplePlans` | Stricter: each match is held to its window, its node and its values, and a repeat fails at once |
| `HostileRun` | **Looser in one place, and restored.** In an attack that fills a node, a refusal at an epoch's limit passed for one that was needed |
| `Attack`, `HostileInputTest`, `SmallHeapTest`, `ExplainTest` | Cases added, and the old ones as strict as before |
| `RecoveryTest` | Enabled, and otherwise unchanged |
| `Trouble` | Known seeds keep their rules and faults, except in the mode `starved`, where no test names one |
| `Invariant`, `faultcheck` | A comment, a renamed option and a new one. `faultcheck` runs no router threads unless it is given `--router-threads` |
