# Making the new core the default, and deleting the old one

This has been tried and not landed, because [some old tests fail](old-tests-on-the-new-core.md) on the new core. The trial removed about 41,000 lines.

## First commit: the default

- Set `Core.DEFAULT` to `NEW`. `DeploymentFile` must then leave `core` out when it is the default, and not when it is `old`. Folders are [taken over](taking-over-a-cluster-of-the-old-core.md#the-label) by themselves.
- The upgrade step: journals are not trimmed until the old instances are decided or stored, and a long rule that the store does not take holds back all journals. `check --plan` names those.

## Second commit: the deletion

| what | becomes of it |
| --- | --- |
| `monitor`, `Core`, `CoreOption`, `--core`, `NodeCore`, `OldNodeCore`, `RouterThreads`, `OldOutlines`, `Attribution`, `TrafficCounts`, `tools/compare-subformulas` | deleted |
| `UpgradeTest`, `Fault.Upgrade`, each `@OldCoreOnly` test and each `ON_OLD_CORE` block | deleted |
| `Travel`, `/v1/inquiries/subformulas`, the member `subformulas` of a story | deleted, with an upgrade step |
| `Budget` | a record in `backtest`, of a heap and `workAStep` |
| `TrafficListener` | `SessionMeter` |
| `ProcessHeap`, `HeapShare` | they lose the charges, and the shares that nobody reads |
| `WorkloadFolder.load`, `Amendment.of` | they take every form |
| `patience_percent`, `relay`, `rendezvous`, `subformulas`, `history_events`, `lag_epochs`, `router_threads` | every stored deployment file has them. So the file gets version 4, and they and `core` are dropped as one is read. Their options of `bench` and `simulate` go, with an upgrade step |
| `Format.MONITOR_PACKETS` | deleted, with the golden folders of versions 17 and 18. `FormatTest` needs that of version 15 |

`Trouble` must go on throwing the dice for the settings that it no longer chooses, or every pinned seed gets other faults. The fault check's `roll` must change a setting that still has an effect.

## Third commit: the docs

Rewrite journal/mechanisms/default-core.md from [the layout](new-core-layout.md), and the heap in journal/mechanisms/limits-and-heap.md from journal/mechanisms/new-core-keys-and-heaps.md. Keep the former's sections on the literature, lost links and exactly one verdict.
