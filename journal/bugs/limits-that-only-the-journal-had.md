# Limits that only the journal had admitted

**Still open.** A model that read the journal at e2d2d397 found these, and the README had none of them. Unless a row's entry says otherwise, nobody has tried to fix it.
Another model wrote the tests. They run in virtual time with small heaps, and are expected to fail.

## The control log

Without a majority of the control log, all verdicts stop after 5 s, and no monitor can start. That breaks D7. `GrantTest.norWhileItIsAwayForForty` shows it.
A hub needs a grant for each epoch, and [longer grants were tried](u10-grants-that-hold-in-a-copy.md): taking them back gave wrong verdicts. Partitions could vouch for each other meanwhile, which was not built.

## Memory and work with no bound, on the new core

| what | test | what it saw |
| --- | --- | --- |
| [One member's matches](../mechanisms/new-core-keys-and-heaps.md) for a batch at a hub | `HubLimitsTest.aMembersMatches…` | 1.8 MB in a heap of 1 MiB, for 300,000 |
| Those that wait there for an owner | `HubLimitsTest.soDoThoseForAnOwner…` | about 3 bytes more for each, past the heap's size |
| Epochs of one instance each that wait for an absent node, if they come at 100 times the usual pace. The room counts less than they take | `WeighedMonitorsTest.epochsThatWait…` | 3.7 MB in a heap of 8 MiB, where the old core kept under 2.9. To count half as much again for each parked epoch made it 5.7, for a reason that is unknown. It was 6.1 MB when the test was ported, and no more after 60,000 epochs. At the usual pace, 0.5 MB |
| The questions of every version | only that of [H63](h63-every-version-keeps-its-rules.md), which weighs all that a version keeps | |
| An `on epoch` rule [keeps](../mechanisms/durable-path.md#limits) a row for each epoch of its window in its hub's heap, and each value of a `distinct` or each event that a step binds | **none** | |
| Beyond 4 MiB of checkpoint it holds back all journals | `HubLimitsTest.soDoesOneWhoseMatches…` | no trimming with 500,000 matches, unlike with 100 |
| The store is [read on the monitor's thread](../the-durable-path.md) | `StoreLimitsTest.norDoesAStore…` | 3,000 reads in a row. At 1 ms each, another rule is late |
| Some instances that were old at format level 3 never reach the store | `StoreLimitsTest.anInstanceWithAStep…`, which writes that level's choice into a new store | trimming stops at the instance's epoch |
| A rule that is costly at a hub [is not named](../new-core-layout.md) | `HubLimitsTest.aRuleThatIsCostly…` | over 5 s late, and no name |
| With both keepers of a large group's share away, its stored instances wait | `StoreLimitsTest.aMemberDecides…` | 83 of 100 verdicts, and all with two other members away |

## Memory and waiting, on the default core

| what | test | what it saw |
| --- | --- | --- |
| A successor can need [three times its predecessor's heap](h52-a-successors-instances-did-not-share.md), and then refuses its ledger | `OwnerLimitsTest.aSuccessor…` | 1.7 times beside 1,000 other events an epoch, and 1.1 without |
| A hub [does not count](h57-one-event-that-broke-many-rules-killed-the-log.md) the verdicts of its last 128 epochs | `HubLimitsTest.theRecentInstances…` | 36,300 at once, with 2 MiB |
| A triggered instance with [nested windows of weeks](../mechanisms/limits-and-heap.md) keeps to no share of the heap | `OwnerLimitsTest.soDoesOneWithNested…` | by its own estimate, 5.6 times its share |
| A slow hub [holds up every owner](../recovering-from-overload.md) that has a message there | `HubLimitsTest.aSlowHub…` | 12 of a local rule's 100 verdicts |
| [Sliced instances](p19-sliced-instances-waited-for-an-absent-node.md) that do not need an absent node are 16 epochs late, and beside a member that flaps, 30 s | `SlicedInstancesTest.aVerdictThatDoesNotNeed…`, for the first | late only if the node is absent |

## Want of processor time, or of pacing

| what | test | what it saw |
| --- | --- | --- |
| One evaluation cannot be interrupted, and deeply nested operators at a large group [took 100 s](../outside-review.md) | **none** | twelve nested windows over 20 nodes took about 0.1 s. But `--mode faulty --seed 363764123175` takes 76 s of processor time on the default core, with no wrong verdict, and once ran out of time in a nested operator on full cores |
| After a pause, one second has [2.3 times the usual bytes](../bytes-at-full-size.md) | `DelayAndTrafficTest.aNodeThatReturns…` | 2.2 times on the new core, and 3.0 on the default |
| On the new core, triggers that differ only in general conditions [cost rules times events](../planner-triggers-and-keys.md) | **none** | 2,000 such triggers and 200 events an epoch took 12 s of real time for 5 s of events. In virtual time another rule was on time, so that test was dropped |

## Mended

A reader's `find` [rests while cores are short](k71-a-find-took-a-core.md).

Epochs that wait for an absent node [keep to their room](small-epochs-overfilled-their-room.md), and so does [much of a hub's memory](a-hubs-memory-had-no-bound.md).

Nested long windows, the matches of a global sum, long counts over a busy key and very many deadlines in one epoch: see [Folding matches as they come](../folding-matches-as-they-come.md).

## What did not reproduce

These tests pass, and are not marked.

| what | what was run |
| --- | --- |
| A switch of cores [decodes all old instances at once](../taking-over-a-cluster-of-the-old-core.md), which could fill the heap | `OwnerLimitsTest.aSwitchOfCores…`. They took up to three times what they had, but a checkpoint is at most a 128th of the heap. In six runs with 1,000 to 10,000 instances, the monitor stayed under half of its 4 MiB. It was weighed only between steps, and the heap was not made smaller |
| Verdicts [wait behind evidence](../taking-over.md) with huge texts | `OwnerLimitsTest.hugeTexts…`, with 30 texts of a million characters, on both cores. Evidence now keeps 1,000 characters of an event |
