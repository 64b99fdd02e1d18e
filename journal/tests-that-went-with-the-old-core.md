# The tests that went with the old core

## The problem

The deletion removed 7,500 lines of tests. Some guarded what a user sees, and [the earlier list](old-tests-on-the-new-core.md) had judged most by their names. A model that did not write the deletion read every removed line outside `monitor`.
Inside it, it read the tests of routers, of the settler's past and checkpoints, of digests and of progression. It judged the tests of codecs and data structures by their names.

A port goes through a whole simulated cluster where it can, so that it does not depend on the engine's classes.

## Ported

| removed | now |
| --- | --- |
| `RouterTest.silenceIsClaimedOnlyWhereThereIsNoMatch`, and all three of `RendezvousTest` | `RoutingUnderFaultsTest`. No setting forces a rendezvous, so it asks enough to open one, and checks that one opened. `CoverageInvariantTest` checks each answer, but has no fingerprints and restarts no hub |
| `RouterTest.aFeedThatBegins…`, `aClosingRendezvous…` and `aDeferredObligation…` | the same: rates change, and nodes are asked while their lost journals are sent again |
| `RouterTest`'s three about false and true matches of a fingerprint | the same, with two and five bits. `SessionsTest.aMatchForAnotherKey…` and `AskedAgainTest.aFalseMatchCostsOneRoundTrip` script them |
| all three of `LateObligationTest` | `LateQuestionsTest` |
| `CatchingUpTest`: starving, a node that is behind, and epochs that are trimmed during a search | `OldQuestionsTest` |
| `SettlerCheckpointTest`: a checkpoint that is ahead, and the views of a journal | `OldQuestionsTest`. No test of the engine had either |
| `DigestsTest` | `KeyDigestTest` has three more. Keys in other slots and constants are in every simulated seed |
| `ExplainedStatesTest` | `StatesOfAStoryTest.anInquiryFollowsOnlyTheKeys…`. It weighs what is held, since the reader makes 430 bytes of garbage an event |
| `TurnsTest` | `DistantDeadlinesTest`, without the assertions that a rule takes turns |
| `HeapEstimateTest`; `OwnerLimitsTest.soDoesOneWithNestedLongWindows` and `aSuccessorNeedsLittleMore…` | `WeighedMonitorsTest`, which weighs against the heap, since nothing is charged |
| `HostileInputTest`'s controls for delay | `HostileControlsTest` |
| its controls for the heap | `WeighedMonitorsTest.withTheRoomsOfALargeHeap…`. None of the nine attacks that were tried fills 24 MiB even with the rooms of a large heap, so `HostileRun` no longer tests those rooms |
| `SlicedInstancesTest.aTurnEndsOnceItsSlicesHaveCaughtUp` | `oneThatReadsADensePastInEachEpoch…` |
| `OverdueSubformulasTest`'s assertion that instances pile up | `OverdueAnswersTest`. Its settler had not been slow on this core, so it had tested nothing |
| `UpgradeTest`, and the rows from old to new of `LateMatchesTest` and `RestatementsTest` | `StoredCheckpointsTest`, from [samples](samples-of-the-old-core.md) |
| `TrueReasonsTest.norDoesAnInstanceThatTheOldCoreHadBegun`, which is W153's reproduction | `StoredCheckpointsTest.aReasonDoesNotDeny…` |
| `OwnerLimitsTest.aSwitchOfCoresWithALargeCheckpoint…` | `StoredCheckpointsTest.aLargeCheckpointKeepsToTheHeap` |
| `InstanceExplainerTest` on old checkpoints | `StoredCheckpointsTest.aStoryThatIsTold…` |
| `LostJournalTest`'s old row for a lost checkpoint | `StoredCheckpointsTest.anInstanceWhoseCheckpointIsLost…` |

The other reproductions that named the old core had their tests already. W2 and W19 are in `ReportedVerdictsTest`, P4 in `ReportedCostsTest`, H66 in `DayLongHoldsTest`, and H110 in `InheritanceTest.aLookBackDoesNotProlong…`.

## What the ports found

- `DistantDeadlinesTest.aRuleWithFewInstances…` had passed on the old core, and was late until a shortage stored instances at once. Two known bugs of the old core, H65 and a case of H66, went with the same change.
- `WeighedMonitorsTest.epochsThatWait…` had passed on the old core, and [still fails](bugs/limits-that-only-the-journal-had.md#memory-and-work-with-no-bound-on-the-new-core). To charge a parked epoch 416 bytes in place of 128 changed nothing.
- A settler makes one scan at a time. With no room at all for its index, a question about the last five epochs waited for a scan of 2,000. With 1 MiB it does not, and the test has that.
- No wrong verdict.

## That `status` names a costly rule

In five of the six cases the rule is no longer late, and to name it would have an operator abandon a sound rule.

| removed from | now |
| --- | --- |
| `AbandoningTest.aCostlyRuleThatIsRemoved…` | its instances share a key, and so keep up. `CostlyRuleTest` has a hot key that is late and named, and `HostileInputTest` one that is then abandoned |
| `HeavyGroupsTest.aRuleThatDoesNotFitByItself…` | it asserts that nothing is named |
| `HeavyGroupsTest.aRuleThatIsAside…` | it asserts again that the rule is named, and only then abandons it |
| `SlicedInstancesTest.anOwnerStaysWithinItsHeap…` | `CostlyPastTest` makes such a rule late with a slow member, and it is named |
| `SlicedInstancesTest.anAbsentNodeHoldsUp…` and `anInstanceWithNoDeadline…` | they assert that nothing is named |

With the owner's own processor 3,000 times slower than usual, that instance was 55 epochs late and was not named. Nor is a rule that a slow hub makes late, which `HubLimitsTest` has as a known bug.

## Only of the old mechanism

| removed | the test that is as strict |
| --- | --- |
| `ProgressionTest`, `FlatEvaluatorTest`, `FormulaHistoryTest`, `VerdictCacheTest`, `EpochSetTest` | `EvaluatorTest` and `ResidualTest`, against plain progression on random formulas |
| `UpcomingWindowsTest`, `OldStateFeedTest`, `StatesAfterAPastTest`, `StateSnapshotTest`, `HistoryTest`, `GapsTest`, `WatermarksTest` | `CoverageInvariantTest`, which has states, an unknown past, gaps, checkpoints and tiny indexes |
| `ObligationSourceTest` | `SessionsTest.aMatchInAnEpochThatWasCovered…` and `aLostHubsAnswersAreVoid` |
| `MultiplexerTest`, `MessagesFuzzTest` | `SessionsTest`; the damaged messages of `ChannelTest` and `FrameCodecTest`; the simulator's `Garble`. None forges messages between running monitors, as the fuzzer did |
| the five tests of coders, `StructuredKeyTest`, `DigestTableTest`, `NodeSetTest` | `ChannelTest`, `FrameCodecTest`, `KeyDigestTest` |
| `GoldenMonitorsTest` | `GoldenFramesTest` and `GoldenNodeCheckpointTest` |
| `BackfillTest`, and the costs in `CatchingUpTest` | `SettlingCostTest` |
| `CheckpointsTest` | `CatchUpCostTest.aRestartCostsByWhatIsOpen…` |
| `CostlyInstancesTest` of `monitor` | `CostlyRuleTest`, and its namesake in `testbed` |
| `HeapShareTest`, and the charges in `ThreeFullNodesTest`, `PastOfStatesTest` and `HotKeyAtAHubTest` | those three still weigh the same monitors |
| `SubformulaChoiceTest`, `SharingPolicyTest`, and what travelled in `ChainTest`, `OldVersionsTest`, `RestoreTest`, `ExplainTest` and `TrafficPredictionTest` | no subformula travels. Each keeps its check of verdicts. `DelayAndTrafficTest` bounds the bytes |
| `CoderLimitsTest.nodesMayBeAllowedAnyLag`, and the threads in `PlacementTest` | the settings are gone. `DeploymentFileTest` checks that they are dropped |
| `TrafficStudyTest`, and refusals of the old core in `RealProcessesTest` and `StoredClustersTest` | `CommandsTest.aCommandThatNamesTheNewCore…`. The format level keeps an earlier release out |
| that instances were postponed, a log was full or a ledger was refused, in `PostponementTest`, `EpochRunsTest`, `LogHeapTest` and others | each keeps its input, and its checks of verdicts and heaps |
