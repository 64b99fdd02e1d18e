# What the old core's tests found in hubs and settlers

Eight of [those tests](old-tests-on-the-new-core.md) failed in the new core's hubs, settlers and global rules. Seven now pass, unchanged.

| test | before; the limit | cause | mend |
| --- | --- | --- | --- |
| `AbsenceTest.settlersAndHubsDoNotGrow` | 1.18 MB; 0.41 | Indexes and feeds kept 600 epochs for any rule. While a node was away, tables of watches kept cancelled batches until they were full | `RecentPast` keeps 300 to 680 epochs and the look-back, by the rule's windows. Tables are swept during an absence |
| `HotKeyAtAHubTest.theCandidates…` | 19 MB; 6.7 | A feed that began in the past had a hot key's fields fetched for each of 100 epochs | After 15 fetches, the member is asked about the rest of the window |
| `LogHeapTest.rulesOfOnEpoch…` | 12.4 MB; 2.3 | Nothing bounded the facts of rules of `on epoch` | They take turns: `RuleQueue` |
| `EpochRunsTest.theirVerdicts…` | 595 kB; 524 | A turn gave 512 verdicts in any heap | It shrinks with the heap |
| `EpochRunsTest.verdictsThatScatter…` | 770 kB; 545 | Verdicts split runs while the log was full | Those wait |
| `OverloadTest.aHubThatFallsBehind…` | 157,000 units of work; 137,000 | A slow hub's rounds grew without bound, so owners took it for absent and asked again | A round routes for a second at most |
| `HubRecoveryTest.theHubAndItsNodes…` | | A hub never said that it was catching up | Monitors say so for 3 s after a batch that is 32 epochs overdue |

## What failed

- **To keep 200 epochs.** `SettlingCostTest` wants a batch that is 300 epochs late to read no journal, and instances go to the store at that age.
- **Fixed turns of 5 s, or 60 s if a node was silent.** Seven cases that had passed with no bound at all then failed, and a window that took longer to read than a turn never ended.
  A turn now ends when its rules have caught up, or have got no further for 2 s. That patience grows while a rule reads, and doubles after each turn without a verdict.
  A rule that a late node holds up gives way first, and an abandoned one does not wait.

## What is left

`HubRecoveryTest.soDoesAnAbsenceWhileAStateOutgrowsItsShareOfTheHeap` is marked as expected to fail. Its verdicts are right, but the hub sends 993,000 copies where 38,400 are allowed.
Each member changes 200 keys an epoch, and the owners ask 64 obligations. A feed tells every change, so forwarding is the cheaper of the two routes that the new core has.
A feed that names a busy key once, and leaves the hub to ask about it, would mend that. It is not built.
