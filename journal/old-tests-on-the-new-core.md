# The old core's tests on the new core

## The problem

The new core may become the default only if every test of an old bug holds on it, with its input and its check of verdicts, or if that test's mechanism is gone. Most had never run on it.
**That does not hold yet.** Every row below in bold is open.

| outcome | tests |
| --- | --- |
| passes | 761 |
| gone | 89 |
| not ported | 65 |
| fails | 1 |
| known bug | 11 |

At `b00e9928`, 29 failed. Their fixes are in [an owner's backlog](an-owners-backlog.md), [the heaps of hubs and settlers](heaps-of-hubs-and-settlers.md) and [hostile inputs](hostile-inputs-on-the-new-core.md).

The simulated clusters last ran together at `9c7e535e`, but for `SimulatorTest` and `NewCoreSimulatorTest`, which had given no result in 400 s on busy cores. Four more failed there, in `HeavyGroupsTest` and `MatchesDuringAnAbsenceTest`, and those two classes passed at `692c5465`.
A fix for another test had broken them unseen, since they are not in `./verify` on this core. The later sections were not run again. The tests that already name the new core are not listed.

## How they are ported

`-Dobligo.core=new` puts every simulated cluster on the new core, so there is one copy of each test. `./verify` first made that second pass only for marked tests, since it takes over ten minutes. It now makes it for all of `testbed`, `node` and `cli`. `@KnownBug(core = "new")` expects a failure on that core alone.

```sh
mvn -q -pl testbed -am test -Dobligo.core=new -Dtest=FailoverTest -Dsurefire.failIfNoSpecifiedTests=false
```

- A test's small heap gives the new core the rooms that such a process would. A small `workAStep` shortens its steps in proportion.
- `@OldCoreOnly` marks a test whose mechanism is gone.
- `ON_OLD_CORE` guards an assertion about the old workings, such as that a ledger is refused, that a rule is named as costly, or that a heap is at least so full. Such rows have a †. So would every test of `PostponementTest` that calls `overfilled`.
- Three tests sent events until they were refused, which is now for ever. `LargeTurnTest` and `ThreeFullNodesTest` send what the old core took, and `InstanceHeapTest` four times that.
- Two rows of `ReasonsTest` expect other words on the new core, which are as true.
- `Scales` leaves out the simulated state store, which stands for a disk.

### A second reading

A model that wrote none of them read the lines that were changed or removed in existing tests from `75cdae7a` to `10107312`, but not the six deleted files. It found no expected verdict changed. Five checks were weaker than before or than they could be, and pass now that they are strict:

- `LargeTurnTest` and `ThreeFullNodesTest` stopped at a fixed count on the old core too, so they no longer needed it to refuse anything.
- `BackpressureTest.instancesThatHadToLeaveMemoryAreJudged…` had no upper bound on the new core's heap.
- `LogSearchTest` had lost its bound on the reads for a verdict that is not there.
- `DurablePathTest` held the new forms only against the same core without a store, though the oracle knows them.

These stay weaker on the new core:

- Nothing shows that the input of `HostileInputTest` could fill the heap. The control that did so stopped failing as intended, through a change that we did not find, and now runs only on the old core.
- Six † assertions that `status` names a costly rule have no counterpart in their tests, though an operator sees that.
- `HeapEstimateTest` is gone with the charges, but it also weighed every monitor under random rules, and that is not done for the new core.
- `HotKeyAtAHubTest.countsThatOverflow…` and two tests of `HostileInputTest` are gone only in how they measure. The last two showed that those inputs do harm once the limits are lifted.

The other uses of `@OldCoreOnly` name a mechanism that the new core lacks. The unit tests that are listed as gone were judged by their names, except that the new codec was seen to have its own tests of damaged messages.

## What it found

- **A livelock.** Each rule may always open one instance. If those alone overfilled the room, they were evicted and opened again for ever. The mode `starved` showed it once its tiny heaps applied. Fixed.
- **Keys of states killed every replica** (H12's reproduction). A ledger is now refused for them, as before. A successor counts them before it has its lease too, if it knows the rules that declare its states.
- **One large epoch stopped its node.** Its instances with no deadline filled the room for waiting ones before its last slice was declared. With ten times the test's wait, 1,600 of 5,000 verdicts had come. Such an epoch is now postponed from its first slice, as in the old core.
  Instances with a distant deadline [still do that](an-owners-backlog.md#what-is-left), but no sooner than on the old core.
- **A reason sorted every match of its window** to show four, so a dense rule of `on epoch` took minutes. Fixed.
- **A hub gave 30,000 failures in one step.** After 1,024, each rule's turn is now four verdicts. Ending the step there instead made an unrelated rule late.
- A check that no match comes for a covered epoch first fired in the simulator, for epochs before the row's own window. It now looks only inside it.
- Two tests passed on the new core while measuring nothing, since they counted through the old core's classes. One now counts the new core's rows, and the other is marked as gone.

## Reproductions on real processes

Each ran once, with the new core as the default, at whichever commit was the newest.

| outcome | which |
| --- | --- |
| pass | W1, W3, W4, W6, W11, W12, H2, H3, H4, H6, H7, H8, H15, H16, H17, X6, P2, P3, P7, and the scripts of H1 and H19 |
| showed, and pass since open instances have a room | H5 |
| **showed, and were not run again** | H14 (a process ran out of heap), P9 (11.8% of the messages) |
| died twice, and passed once keys were refused | H12 |
| **could not set up** | P1, and the Java programs of H1 and H19, which `ReportedCostsTest` replaces |
| **not run** | the rest, most of which do not reach the monitors |
| hostile input: the canary stayed on time | `nested_unless`, `poison_rule hot`, `big_text`, `log_poison`, `year_ahead`. `unix_epochs` is refused at ingest |
| hostile input: the long rule caught up | `failover_long`, with 3 million open holds. At `5ff87dc6`, on four cores, it was up to 25 s behind after the load, and then under 1 s through a restart, a kill and another restart. An earlier run on busier cores stayed 155 s behind. Its quick rule was never over 1 s late |
| **hostile input: not run** | `big_epoch`, `silent_ledger`, `wide_case`, `binary_bomb`, `slowloris`, `long_deadline` |

The tuning `rendezvous` has no effect on the new core. So the simulator's modes of that name, and the fault check's `--rendezvous ALWAYS`, no longer force one.

## A partition from a history that was undone

In cases 7 and 8 of that test of `RestoreTest`, a restore undoes a stricter rule, and the cluster logs `met` through epoch 87. Then one partition is put back, with its memory, from the undone history. Its history is the longer one, so the control log halts, and it uses up its old grant.

| core | the copy's last verdict | logged at once | last verdict once the ledgers go on |
| --- | --- | --- | --- |
| old | epoch 88 | none | epoch 138 in case 7, and 88 in case 8 |
| new | epoch 86 | 87 and 88 | epoch 136 in both |

All of those are `broken`: right by the undone rule, and wrong by the restored one. So a reader can see `met` and then `broken` for one instance, on either core. That is the second act under [What is assumed](../docs/promises.md#what-is-assumed), and the test allowed it once the ledgers go on.
Its first check holds on the old core only because no verdict was on its way when the copy was taken.

**What was closed.** A node of the restored history needs a new lease from the copy. A hub now holds each node's request until the control log has answered a report that was sent after it (`HistoryCheck`).
The control log halts if the copy is ahead, and the partition if it is behind, so such a node logs nothing there. The test now allows no verdict at all, also while the control log is away.

| option | why or why not |
| --- | --- |
| stop once the control log says that it has halted | real processes did so already, within a second. That second, and a cut link, were left |
| start every new hub cold | a machine that is resumed starts no new hub, and each failover would wait for the control log |
| put the process's position of the control log in its request | the partition has no chain to compare it with |
| **ask the control log before each node's lease** | chosen. A node's failover waits for one more call and commit, and for as long as the control log is away. Its verdicts would stop after six seconds of that anyway |

**What stays**, if the copy cannot reach the control log. Once it can, it or the control log halts, and readers are refused.

- It serves the verdicts that it had to a reader with no cursor, or with one from before the histories parted. A later cursor is [refused](cursors-that-name-their-history.md).
- Monitors that were put back with it, as its hub is, keep their leases and use up the grant.

Those machines have the same state, and get the same messages, as if they had merely been cut off when the copy was made. Then they must serve, or no verdict could be read or logged while the control log fails over.
One part is not like that: a packet from a restored node of another partition could in principle tell the hub, if every packet named its history. That was not built.
`allButOnePartitionAndItsNodeWhichCannotReachTheControlLog` is expected to fail.

## A slow backup

`BackupTest.aLogGoesOnPastAChunk…` ran out of its 100 s beside other tests, and passed alone in 52 s. The cause is not known.

## Simulated clusters

| test | on the new core |
| --- | --- |
| `DelayAndTrafficTest.verdictsAreOnTimeThroughABurstThatFillsANodesThread` | known bug P8, as on the old core |
| `DelayAndTrafficTest.messagesStayBelowATenthWhereNodesAreNotBusy` | known bug P9, as on the old core |
| `DelayAndTrafficTest.verdictsThatAHubsWatermarkProvesShareThePacketsOfTheirNode` | passes |
| `DelayAndTrafficTest.quietNodesThatAllAskEachOtherGoThroughTheirHubs` | passes |
| `FolderLoadTest.aWorkloadWrittenToAFolderHasTheSameVerdictsAndBaseline` | passes |
| `FolderLoadTest.aVerdictThatRestsOnEpochsSealedAheadIsRight` | passes |
| `FolderLoadTest.aMissingAWrongAndARepeatedVerdictAreEachFound` | passes |
| `FolderLoadTest.rightVerdictsWithAnotherChecksumThanTheExpectedOneFail` | passes |
| `FolderLoadTest.aSurgeTriplesTheEventsOfItsSecondsAndLosesNone` | passes |
| `FolderLoadTest.aPauseMakesVerdictsLateUntilSoonAfterItsEnd` | passes |
| `RecoveryTest.itRecoversFromTenSecondsAtThreeTimesTheRate` | passes |
| `RecoveryTest.itRecoversFromAPauseOfTheBusiestNode` | passes |
| `RecoveryTest.itRecoversFromTheLossOfAHub` | passes |
| `AbandoningTest.aCostlyRuleThatIsRemovedStillGetsEveryVerdict` | passes † |
| `AbandoningTest.onlyTheNamedRuleIsAbandonedThoughAnotherHasItsFormula` | passes |
| `AbandoningTest.aRuleThatWasRemovedEarlierCanBeAbandonedAndARestartDoesNotForgetIt` | passes |
| `AbandoningTest.theFormOfARuleThatStaysInForceIsNotAbandoned` | passes |
| `AbandoningTest.instancesThatWaitForASilentLedgerEndAndTheirNeighboursGoOnWaiting` | passes |
| `AbandoningTest.abandoningARuleLetsInTheLedgerThatItsInstancesKeptOut` | passes † |
| `AbandoningTest.instancesThatHaveLeftMemoryEndThoughAnotherRuleKeepsAllTheRoom` | passes |
| `AbsenceTest.settlersAndHubsDoNotGrow` | passes, since a fix |
| `AbsenceTest.theMatchesOfGlobalRulesDoNotPileUp` | passes |
| `AbsenceTest.thePastOfStatesLeavesMemoryAndIsReadBackForTheNodeThatReturns` | passes |
| `AbsenceTest.whatIsAskedAgainAfterARestartDoesNotFillAHub` | passes † |
| `AcceptedLossTest.aPartitionGoesOnFromAboveItsGrantAndTheOtherLosesNothing` | passes |
| `AcceptedLossTest.theSameCopyHaltsAgainOnceThePartitionHasGoneOn` | passes |
| `AcceptedLossTest.aControlLogThatIsLostWithAllPartitionsGoesOnFromThePresentUnderTheRulesOfItsCopy` | passes |
| `AcceptedLossTest.oneThatIsLostAloneGetsItsVersionsBackAndNoVerdictIsLost` | passes |
| `AcceptedLossTest.norDoesItForgetThatAPartitionLacksVerdicts` | passes |
| `BacklogTest.theyDoNotFloodItWhenItHasRoomAgain` | passes |
| `BacklogTest.theyDoNotFloodItWhenTheyRestart` | passes |
| `BacklogTest.theyDoNotFloodItWithBacklogsThatCameWhileItWasEmpty` | passes |
| `BacklogTest.theyDoNotFloodItOrTheHubWithOneLargeEpochEach` | passes |
| `BacklogTest.theyDoNotFloodItWithWhatTheyAskedWhileItWasPaused` | passes |
| `BacklogTest.norDoesAHubWithWhatItTookMeanwhile` | passes |
| `BacklogTest.noWatermarkCoversWhatAHubWithholds` | passes |
| `BackpressureTest.ledgersThatDropNothingGetThroughThoughTheirInstancesWaitForTheirOwnEpochs` | passes |
| `BackpressureTest.twoFullNodesThatWaitForEachOtherBothGetThrough` | passes |
| `BackpressureTest.aLedgerThatNobodyWaitsForStaysRefused` | gone: refusing a ledger for its open instances |
| `BackpressureTest.aFullNodeTakesTheEventsThatEndItsInstancesAtOnce` | gone: refusing a ledger for its open instances |
| `BackpressureTest.aSettlerThatIsFullOfSubformulasHasTheirOwnersAskForAtomsAndNobodyIsRefused` | passes |
| `BackpressureTest.aBacklogDoesNotStarveTheInstancesThatARestartLeftInTheJournal` | passes |
| `BackpressureTest.instancesThatNeverEndDoNotHoldUpTheirNodesOtherRules` | passes |
| `BackpressureTest.norDoTheyHoweverLongTheirLedgerInsists` | passes |
| `BackpressureTest.norDoTheyIfItIsAPeerThatTheyFill` | passes |
| `BackpressureTest.instancesThatReadABusyAtomGetTheirTurnsInTime` | passes |
| `BackpressureTest.turnsEndSoonAfterAPeerThatAnotherRuleFilledHasRoomAgain` | passes |
| `BackpressureTest.instancesThatHadToLeaveMemoryAreJudgedWhenTheyCanBe` | passes † |
| `BackpressureTest.instancesThatHadToLeaveMemoryCanBeAbandonedAndThenTheirLedgerIsLetIn` | passes † |
| `CapacityTest.oneCoreKeepsUpWithALightLoad` | passes |
| `CapacityTest.aSlowProcessorMakesVerdictsLateAndLosesNone` | passes |
| `CapacityTest.aSlowLinkMakesVerdictsLateAndLosesNone` | passes |
| `CapacityTest.aFullQueueLosesPacketsWhichAreSentAgain` | passes |
| `CapacityTest.aRunIsTheSameOnOneThreadAndOnMany` | passes |
| `ChainTest.aChainThatStaysWithItsOwnerIsFinishedByItsSecondNode` | passes |
| `ChainTest.aChainThatHasTravelledIsFinishedByItsSecondNode` | passes |
| `ChainTest.aChainThatHasTravelledIsFinishedOnceAnotherReplicaLeadsItsFirstNode` | passes |
| `ChainTest.aChainIsOnTimeThoughAllItsStepsAreInOneEpoch` | passes |
| `ChangeAsLedgersBeginTest.theFirstVerdictIsOnTimeAfterAnEarlierChange` | passes |
| `ChangeAsLedgersBeginTest.theFirstVerdictIsOnTimeAfterAChangeAtThatVeryMoment` | passes |
| `ChangeAsLedgersBeginTest.everyVerdictIsOnTimeWheneverTheChangeComes` | passes, since a fix |
| `ChangeAsLedgersBeginTest.soIsItWithSeveralPartitions` | passes, since a fix |
| `ChangeAsLedgersBeginTest.soIsItIfALedgerLeapsDuringTheChange` | known bug P8, as on the old core |
| `ClockOffsetTest.manyMatchesOfTheLaggingNodeDelayNoVerdict` | passes |
| `ClockOffsetTest.instancesThatArePutAsideComeBackWhenTheLaggingNodeHasTheirEpochs` | passes |
| `ClockOffsetTest.soDoThoseOfAnEvent` | passes |
| `ClosingTest.whatTheLastEpochProvesIsLoggedBeforeWhatTheCloseEnds` | passes, since a fix |
| `ClosingTest.aNewRuleOfOnStartGetsItsVerdictIfTheLastNodeClosesWithoutEndingItsFirstEpoch` | passes |
| `CoderLimitsTest.aStateIsReportedForAWindowBeyondAllEpochs` | passes |
| `CoderLimitsTest.aLaggingNodeIsAskedToSayWhenItReachesSuchAWindow` | passes |
| `CoderLimitsTest.oneObligationMayAskAboutThousandsOfEventTypes` | passes |
| `CoderLimitsTest.nodesMayBeAllowedAnyLag` | passes |
| `CostOfStatusTest.theInstancesThatWaitAreCountedWithoutAnObjectForEach` | passes, since a fix |
| `CreditTest.aBurstThatFitsInAHubIsOnTimeThoughOthersHoldMuchThere` | passes |
| `CreditTest.aNodeThatFillsUpWhileItsLedgerIsSilentHoldsUpNoOtherRule` | passes |
| `CreditTest.norDoesAHubThatFillsUpWithWhatWaitsForIt` | passes |
| `CreditTest.norDoesTheNodeIfItIsAskedThroughAHub` | passes |
| `CreditTest.aHubStillStopsTheOwnersOfAFullNodeWhileAnotherNodesLedgerIsSilent` | passes |
| `CreditTest.whatIsWithheldFromANodeThatIsGoneDoesNotKeepOthersFromTheirTurns` | passes |
| `DeadAlternativeTest.whatWasAskedOfItIsForgottenAndNobodyIsRefused` | passes |
| `DetourTest.aLinkThatIsLostOneWayIsGoneRound` | passes |
| `DetourTest.aMonitorGetsItsLeaseWithoutTheLink` | passes |
| `DetourTest.anotherRelayIsFoundWhenOneIsLostToo` | passes |
| `DetourTest.theHubMayMoveToTheRelayAndBack` | passes |
| `DetourTest.relaysAreUsedOnlyWhileTheLinkIsLost` | passes |
| `DetourTest.aNodeThatReachesNoReplicaOfItsHubSaysHowLittleIsLogged` | passes |
| `DetourTest.inAFastReplayManyEpochsAreOnTheirWayButNoneForLong` | passes † |
| `DrainingTest.aBacklogThatFlowsThroughAFullPeerKeepsUpWithItsAnswers` | passes, since a fix |
| `EpochRunsTest.aRuleWithNoDeadlineDoesNotStopTheOthers` | passes |
| `EpochRunsTest.norDoesOneWithADistantDeadline` | passes |
| `EpochRunsTest.oneEventBreaksThemAllThoughTheHubFailsOverBeforeAndMeanwhile` | passes |
| `EpochRunsTest.theirVerdictsFitInTheHeapAndHoldUpNoOtherRule` | passes, since a fix |
| `EpochRunsTest.soDoThoseOfManyRulesThatOneEventBreaks` | passes |
| `EpochRunsTest.aCloseEndsThemAll` | passes |
| `EpochRunsTest.theyCanBeAbandoned` | passes |
| `EpochRunsTest.aRunEndsWithItsVersion` | passes |
| `EpochRunsTest.verdictsThatScatterARunDoNotOverfillTheLog` | passes, since a fix |
| `EpochRunsTest.theGroupsThatWaitForASilentLedgerStayWithinTheirShare` | passes † |
| `EpochRunsTest.andHoldUpNoRuleThatDoesNotReadIt` | passes |
| `EpochRunsTest.statusNamesARuleWhoseScatteredInstancesFillTheLog` | passes |
| `EpochRunsTest.aRuleWithScatteredOpenInstancesDoesNotStopTheOthers` | known bug H56, as on the old core |
| `FailoverTest.anOwnersFailoverHardlyDelaysAnUnrelatedRule` | passes, since a fix |
| `FailoverTest.norDoesItsSettlers` | passes, since a fix |
| `FailoverTest.norDoesAnOwnersWhoseSettlerIsSlowToAnswerAtFirst` | passes, since a fix |
| `FailoverTest.norDoesAnOwnersWhoseSuccessorHasNoRoomForTheOldInstances` | passes, though it is known bug P2 on the old core |
| `FailoverTest.aSuccessorWithNoRoomKeepsUpWithNewEpochsAndJudgesTheOldInstancesInTurns` | passes, since a fix |
| `FailoverTest.aNodeThatIsGoneDoesNotSlowTheRecoveryOfWhatWaitsForAnother` | passes, since a fix |
| `FalseMatchTest.anObligationThatIsAskedAgainAfterAFalseMatchNoLongerCountsAsDeferred` | passes |
| `FirstControlLogTest.theOldLogIsReplayedToTheSameVerdictsInTheSameOrder` | passes |
| `FirstControlLogTest.noVersionAndNoVerdictIsLostWhereverTheOldReleaseWasStopped` | passes |
| `FirstControlLogTest.norIfEverythingCrashesInTheMidstOfTheFirstStart` | passes |
| `GlobalRulesAndAbsenceTest.everyInstanceOfOnEpochThatTheOtherProvesIsMet` | passes |
| `GlobalRulesAndAbsenceTest.soIsThatOfARuleOfOnStartWhichIsAddedMeanwhile` | passes |
| `GrantTest.aFailoverOfThreeSecondsMakesNoOtherPartitionLate` | passes |
| `GrantTest.aPartitionThatIsAwayForLongerHoldsUpNoOther` | passes |
| `GrantTest.aLostLinkBetweenHubsIsGoneRoundInTime` | passes |
| `GrantTest.soIsOneThatIsLostOneWay` | passes |
| `GrantTest.aReplayIsNotHeldToOneGrantForEachRoundTrip` | passes |
| `GrantTest.aPartitionThatBeginsEmptyHaltsAndHoldsNobodyUp` | passes |
| `GrantTest.noVerdictIsLateWhileTheControlLogIsAwayForFourSeconds` | passes |
| `GrantTest.norIfItFailsOverAtAnyPointOfAChange` | passes |
| `GrantTest.aHubThatHasUsedUpItsGrantWaitsAndSaysWhy` | passes |
| `GrantTest.aChangeStartsWithinSixSeconds` | passes |
| `GrantTest.ledgersThatGoIdlePutItOffNoFurther` | passes |
| `GrantTest.beforeAnyLedgerHasBegunItStartsAtOnce` | passes |
| `GrantTest.aPartitionThatIsCutOffLogsNothingUnderRulesThatWereChangedWithoutIt` | passes |
| `GrantTest.norDoesOneThatIsPutBackWithItsMemoryAndItsNode` | passes |
| `GrantTest.aPartitionThatHasBeenAwayForAMinutePutsNoChangeOff` | passes |
| `HeapEstimateTest.noMonitorHoldsMuchMoreThanItHasCharged` | gone: charging a process's pooled shares |
| `HeapEstimateTest.obligationsTakeNoMoreThanTheyAreCharged` | gone: charging a process's pooled shares |
| `HeapEstimateTest.epochsThatWaitForAnAbsentNodeStayWithinTheirShares` | gone: charging a process's pooled shares |
| `HeavyGroupsTest.aGroupThatIsAsideWhenASilentLedgerReturnsCountsEachEventOnce` | passes |
| `HeavyGroupsTest.rulesThatLookBackDoNotKeepTheRoomOfThoseThatFillTheLog` | passes |
| `HeavyGroupsTest.aRuleThatDoesNotFitByItselfLeavesTheOthersTheirTurns` | passes |
| `HeavyGroupsTest.aRuleThatDoesNotFitByItselfIsNamedAndCanBeAbandoned` | passes † |
| `HeavyGroupsTest.aRuleThatIsAsideCanBeAbandonedThoughAnotherKeepsTheRoom` | passes † |
| `HeavyGroupsTest.aRuleThatDoesNotFitByItselfIsJudged` | passes |
| `HeavyGroupsTest.aRuleWhoseAtomsChangeTooOftenEvenForSlicesIsJudged` | passes |
| `HeavyGroupsTest.aRuleWithTooManyEpochsThatWaitForALaterOneIsJudged` | passes |
| `HeavyGroupsTest.aSlicedRuleDoesNotWaitForAnAbsentNodeWhereTheOthersProveAVerdict` | passes |
| `HostileInputTest.hotKeysAndSilentLedgersDelayNoCanaryAndFillNoHeap` | passes, since a fix |
| `HostileInputTest.floodsOfEventsKeysAndFailuresDelayNoCanaryAndFillNoHeap` | passes, since a fix |
| `HostileInputTest.longDeadlinesAreRefusedBeforeTheyFillASettlerOrTheirOwner` | passes |
| `HostileInputTest.withNoLimitOnAnEpochOrOnOpenInstancesItFillsTheHeap` | gone: lifting the limits of the old core's Budget |
| `HostileInputTest.withNoLimitOnFailuresInFlightTheyDelayTheCanary` | gone: lifting the limits of the old core's Budget |
| `HostileInputTest.aSubformulaThatWasGivenUpIsNotBlamedOnAGap` | passes, since a fix |
| `HostileInputTest.workThatIsPutOffCostsNoVerdict` | passes |
| `HostileInputTest.anOwnerWithRoomForOneEventComesToRestInTimeOnALossyNetwork` | passes |
| `HostileInputTest.anOwnerWithRoomForOneEventKeepsGoingOnASlowNetwork` | passes |
| `HostileInputTest.lostPacketsCostATinyHeapNoMoreTimeThanTheyMust` | passes, since a fix |
| `HostileInputTest.groupsThatTakeTurnsInATinyHeapAreAllJudged` | passes |
| `HostileInputTest.withTooLargeABudgetTheAttacksSucceed` | gone: lifting the limits of the old core's Budget |
| `HotKeyAtAHubTest.theCandidatesOfEventsThatCameFirstStayWithinTheShare` | passes, since a fix |
| `HotKeyAtAHubTest.soDoThoseOfEventsThatComeLater` | passes |
| `HotKeyAtAHubTest.countsThatFillTheirRoomDoNotWaitForTheirRound` | passes |
| `HotKeyAtAHubTest.theCountsOfNodesWithLargerHeapsDoNotFillTheHubs` | passes |
| `HotKeyAtAHubTest.countsThatOverflowTheirRoomAreGivenBack` | gone: the old router's lists of matches, which it weighs |
| `HotKeyAtAHubTest.andAreAllAnsweredOnceTheOverloadEnds` | passes |
| `HotKeyAtAHubTest.theOldestOfThemAreAnsweredWhileItLasts` | passes |
| `HotKeyFailoverTest.eachDoesNotGetACopyOfTheKeysPast` | passes |
| `HotKeyFailoverTest.aSuccessorsInstancesShareObligationsAsItsPredecessorsDid` | passes |
| `HubRecoveryTest.anAbsenceOfTheLogCostsFewCopies` | passes |
| `HubRecoveryTest.theHubAndItsNodesSayThatTheyAreCatchingUpOnlyWhileTheyAre` | passes, since a fix |
| `HubRecoveryTest.soDoesAnAbsenceWhileAStateOutgrowsItsShareOfTheHeap` | **fails**: 926,320 copies of obligations, where under 38,400 are allowed |
| `HubRecoveryTest.soDoesARestartOfEverything` | passes |
| `HubRecoveryTest.onBusyCoresNewEpochsAreOnTimeFiveSecondsAfterARestartOfEverything` | known bug H1, as on the old core |
| `HubRecoveryTest.nodesThatComeBackOneByOneLeaveTheHubOneObligationAnInstance` | passes |
| `HubRecoveryTest.copiesThatCannotBeAvoidedAreMadeAsThereIsRoom` | passes |
| `HubsTest.newHubsFindEachOtherThoughEachWasAnsweredByTheOthersPredecessor` | passes |
| `InstanceHeapTest.longTextsCount` | passes |
| `InstanceHeapTest.theManyRulesOfOneEventCount` | passes |
| `InstanceHeapTest.whatATrickleOfEventsWithManyRulesKeepsForASilentLedgerCounts` | passes |
| `InstanceHeapTest.anEpochThatDoesNotFitIsOpenedInSlices` | passes |
| `InstanceHeapTest.aProcessThatComesToLeadTwoFullNodesHoldsNoMoreThanOne` | passes |
| `InstanceHeapTest.instancesThatOutgrowTheirRoomTakeTurns` | passes |
| `InstanceHeapTest.theInstanceThatFillsTheRoomStaysUntilItIsAnswered` | passes |
| `InstanceHeapTest.anEpochThatLaterRulesMakeTooLargeLeavesItsNodeAnswering` | passes |
| `InstanceHeapTest.anEpochThatLaterRulesMakeTooLargeIsJudged` | passes, since a fix |
| `InstanceHeapTest.aSuccessorRefusesKeysBeforeItHasHeardFromTheLog` | passes |
| `LargeTurnTest.aLargeInstanceThatHasLeftDoesNotStopTheTurnsOfSmallOnes` | passes |
| `LargeTurnTest.norDoesItBesideATurnThatWaitsForADeadSettler` | passes † |
| `LateLeaseTest.anIdleNodeTakesBackTheLeaseThatItsDeadPredecessorGotAfterIt` | passes |
| `LogHeapTest.whatWaitsForASilentLedgerLeavesRoomForASnapshotAndAGrant` | passes |
| `LogHeapTest.anOwnerSaysThatTheLogIsFullAndAbandoningMakesRoom` | passes, since a fix |
| `LogHeapTest.theOpenInstancesOfManyNodesFitInTheirPartition` | passes |
| `LogHeapTest.aLongWindowOfOnEpochKeepsEachEpochOnce` | passes |
| `LogHeapTest.rulesOfOnEpochWhoseMatchesDoNotFitTakeTurns` | passes, since a fix |
| `LogHeapTest.whatARendezvousIsFedStaysWithinItsShare` | passes |
| `LookBackTest.journalsAreTrimmedOnceALongLookBackIsGoneAndAfterARestartToo` | passes |
| `LookBackTest.aLookBackThatReturnsFindsAllThatItReads` | passes |
| `LostLinkTest.verdictsComeOnceTheLinkIsBack` | passes |
| `LostLinkTest.verdictsComeByAnotherRoute` | passes |
| `MatchesDuringAnAbsenceTest.theInstancesOfABusyKeyAreBrokenByAHealthyNode` | passes |
| `MatchesDuringAnAbsenceTest.soAreThoseThatNoEventTriggers` | passes |
| `MatchesDuringAnAbsenceTest.instancesThatWaitForTheNodeLeaveRoomForNewOnes` | passes |
| `MatchesDuringAnAbsenceTest.soDoVeryManyWithFewCountsEach` | passes |
| `MatchesDuringAnAbsenceTest.blocksThatWaitForTheNodeLeaveOtherRulesTheirTurns` | passes |
| `MatchesDuringAnAbsenceTest.soTheyDoAtAHubThatRestartsWhileAllLedgersAreIdle` | passes |
| `MatchesDuringAnAbsenceTest.soTheyDoWhileEpochsGoByAndTheNodeIsSlow` | passes |
| `ObligationRoomTest.theOwnersAreRefusedOrTakeTurnsBeforeASettlerOrAHubIsFull` | passes † |
| `OldVersionsTest.aChangeOfOneRuleKeepsNoPlanOfTheOthers` | passes, since a fix |
| `OldVersionsTest.aNodeThatWasAwayIsJudgedUnderPlansThatWereCollected` | passes |
| `OldVersionsTest.aVersionWithAnOpenInstanceKeepsItsTriggers` | passes |
| `OldVersionsTest.noMonitorCompilesAPlanToExplainAnInstance` | gone: subformulas that travel |
| `OldVersionsTest.norForTheConstantsThatAnAnswerIsCodedBy` | gone: coding answers by a plan's constants |
| `OldVersionsTest.rulesThatWereChangedAreNotKeptForEver` | known bug H63, as on the old core |
| `OverdueSubformulasTest.theirOwnerWorksNoHarderForThem` | passes † |
| `OverloadTest.aNodeThatFallsBehindMakesOnlyItsOwnInstancesLate` | passes |
| `OverloadTest.aHubThatFallsBehindGivesItsOwnersNoMoreWork` | passes, since a fix |
| `PastOfStatesTest.aLedgerIsNotRefusedForAPastThatOnlyItsOwnEpochsCanFree` | passes |
| `PastOfStatesTest.whatIsLeftToTheJournalIsStillAnsweredAboutAndTheRestKeepsToItsRoom` | passes † |
| `PastOfStatesTest.keysAreNotRefusedForInstancesThatWaitForTheirNodesEpochs` | passes † |
| `PastOfStatesTest.aReplayDoesNotBringBackAllThePastThatDidNotFit` | passes |
| `PastOfStatesTest.aRuleThatAlwaysLooksBeyondThePastThatFitsDoesNotMultiplyTheWork` | known bug P8, as on the old core |
| `PastOfStatesTest.keysAndTheirSnapshotTakeNoMoreThanTheyAreCharged` | gone: charges for states |
| `PostponementTest.theOtherRulesKeepUp` | passes |
| `PostponementTest.successorsJudgeThemOnceTheEarlierOnesAreDecided` | passes |
| `PostponementTest.itEndsOnceThereIsRoomThoughTheLedgerGoesOn` | passes |
| `PostponementTest.aSuccessorThatHasYetToHearOfTheLogsRoomPostponesNothing` | passes |
| `PostponementTest.theyCanBeAbandoned` | passes |
| `PostponementTest.aCloseLosesNone` | passes † |
| `PostponementTest.noneIsPostponedWhileMostOfTheLogsRoomIsFree` | passes |
| `PostponementTest.aNodeWithNothingToReportLearnsThatAnotherHasMadeRoom` | passes † |
| `PostponementTest.oneThatIsMetGetsItsVerdictThoughItsEpochHasAnInstanceWithADistantDeadline` | passes |
| `PostponementTest.theyCanBeAbandonedThoughTheirEpochsWaitForASilentLedger` | passes |
| `PostponementTest.successorsKeepBothEntriesOfAnEventApart` | passes |
| `PostponementTest.oneThatIsMetGetsItsVerdictThoughTheEarlierOnesStayOpen` | known bug U11, as on the old core |
| `PostponementTest.theOtherRulesKeepUpThoughAPeerIsFilled` | passes |
| `PostponementTest.thoseWhoseEventsAreLostWithALocalJournalEndUndecided` | known bug U11, as on the old core |
| `RandomRestoresTest.everySaleGetsOneRightVerdictUnlessAPartitionHalts` | passes |
| `RandomRestoresTest.soDoesEveryEpochIfPartitionsArePutBackWithTheirMemory` | passes |
| `RandomRestoresTest.andIfThereAreThreeOfThem` | passes |
| `RandomRestoresTest.ifNothingIsPutBackNoneHaltsAndTheLogEndsWhole` | passes |
| `ReasonsTest.anAtomThatWasReadToTheEndOfItsWindowIsAbsent` | passes |
| `ReasonsTest.anAtomIsNotAbsentFromEpochsAfterTheInstanceStoppedReadingIt` | passes † |
| `ReasonsTest.anInstanceThatIsNeverRewrittenReadsAllItsAtomsToTheEnd` | passes |
| `ReasonsTest.anAtomIsNotAbsentFromEpochsThatItsNodeHasYetToAnswerFor` | passes † |
| `ReasonsTest.aStateIsNotOnInEpochsThatItsNodeHasYetToAnswerFor` | passes |
| `ReasonsTest.aStateThatAnEarlierGapLeftUnknownIsNotAbsent` | passes |
| `ReasonsTest.norIsOneThatIsKnownAgainCalledUnknown` | passes |
| `RestoreTest.allPartitionsFromBeforeAVersionThatIsInForce` | passes |
| `RestoreTest.allPartitionsFromBeforeAVersionThatHasYetToStart` | passes |
| `RestoreTest.allPartitionsWhileANodeSleeps` | passes |
| `RestoreTest.allPartitionsWhileCheckpointsHoldResidualsOfALaterVersion` | passes |
| `RestoreTest.allPartitionsWithAnInstanceOpenThatACheckpointHasAsDecided` | passes |
| `RestoreTest.allPartitionsWhileNodesHaveNothingMoreToSay` | passes |
| `RestoreTest.allPartitionsWhileSuchANodeIsPaused` | passes |
| `RestoreTest.onePartitionFromBeforeTwoVersionsWhileAllMonitorsRestart` | passes |
| `RestoreTest.onePartitionWithItsMemory` | passes |
| `RestoreTest.onePartitionWithItsMemoryWhileItsNodesRestart` | passes |
| `RestoreTest.onePartitionWithItsMemoryWhileAllNodesRestart` | passes |
| `RestoreTest.theControlLogAlone` | passes |
| `RestoreTest.theControlLogWithAllPartitions` | passes |
| `RestoreTest.onePartitionWhileTheControlLogIsAwayAndAllMonitorsRestart` | passes |
| `RestoreTest.ifNothingRemembersTheTimeAfterTheCopyEveryVerdictIsLoggedOnce` | passes |
| `RestoreTest.onePartitionWithItsMemoryWhoseHubHasRulesOfItsOwn` | passes |
| `RestoreTest.onePartitionWithItsMemoryAndItsNodesWhileNoOtherAnswers` | passes |
| `RestoreTest.onePartitionWithItsMemoryWhoseLedgersHaveAllClosed` | passes |
| `RestoreTest.aPartitionOutlastsAFailoverOfAnotherAndWaitsOutALongerAbsence` | passes |
| `RestoreTest.onePartitionWhileNoOtherAnswers` | passes |
| `RestoreTest.onePartitionFromAHistoryThatWasUndone` | passes, since a fix |
| `RestoreTest.onePartitionWhileMonitorsThatRememberItsLaterLeasesRunOn` | passes |
| `RestoreTest.onePartitionSeveralTimesASecond` | passes |
| `RestoreTest.onePartitionAfterAnotherJournalHasDroppedWhatItsOwnerRead` | passes |
| `RestoreTest.onePartitionAfterAJournalHasDroppedWhatASubformulaRead` | passes |
| `RestoreTest.onePartitionAfterItsNodeHasDroppedTheEventsOfOpenInstances` | passes |
| `RestoreTest.onePartitionWhoseOldInstancesHeldTheJournalsBack` | passes |
| `RestoreTest.allPartitionsAfterALedgerHasCaughtUpOnSeveralRetentions` | passes |
| `RestoreTest.aHistoryThatAllLedgersSendAtFullSpeedIsTrimmedAsItGoes` | passes |
| `RestoreTest.allPartitionsWhileANodeIsDown` | passes |
| `RestoreTest.onePartitionAfterANodeOfAnotherHasRestarted` | passes |
| `RestoreTest.allPartitionsAfterABacklogOfAllLedgers` | passes |
| `RestoreTest.allPartitionsAfterOneLedgerHasLeapt` | passes |
| `RestoreTest.allPartitionsAfterANodeCaughtUpAndItsMonitorWasReplaced` | passes |
| `RestoreTest.allPartitionsWithABriefInstanceOpenThatLooksBack` | passes |
| `RestoreTest.allPartitionsWithARetiredNodesInstanceOpenThatHeldNoJournalBack` | passes, since a fix |
| `RestoreTest.whatIsKeptForThatGoesInTheEndThoughMonitorsKeepRestarting` | passes |
| `RestoreTest.twoOfThreePartitionsWithTheirMemoryJustBeforeAChange` | passes |
| `RestoreTest.onePartitionFromBeforeVerdictsAndAnAbandonment` | passes |
| `RestoreTest.onePartitionFromTheMidstOfAChangeThatAbandons` | passes |
| `RestoreTest.onePartitionFromAChangeThatWaitedForTheOther` | passes |
| `RestoreTest.onePartitionWithInstancesOpenThatWereAbandonedSince` | passes |
| `RestoreTest.allPartitionsWhileAPastOfStatesDoesNotFit` | passes |
| `RestoreTest.allPartitionsWithInstancesOpenForLongerThanTheRetention` | passes |
| `RestoreTest.allPartitionsFromACopyAlmostAsOldAsTheRetention` | passes |
| `RestoreTest.allPartitionsWithInstancesOpenThatLookBack` | passes |
| `RestoreTest.allPartitionsAfterALookBackWasRemovedAndTheMonitorsRestarted` | passes |
| `RestoreTest.allPartitionsAfterAnAbsenceWhoseBacklogAFullDiskWouldDrop` | passes |
| `RestoreTest.onePartitionAfterADiskHasBeenFull` | passes |
| `RestoreTest.onePartitionAfterManyLongOpenInstancesWereDecided` | passes |
| `RestoreTest.onePartitionWhoseHubWouldLackThePastOfItsOwnRule` | passes |
| `RestoreTest.onePartitionAfterABacklogFilledItsNodesDisk` | passes |
| `RestoreTest.onePartitionWhoseNodeWasBehindAndTriggeredARuleOfALaterVersion` | passes |
| `RuleStartsTest.aLookBackOfNinetyDaysPutsOffNoOtherChangeAndMakesNoVerdictLate` | passes |
| `RuleStartsTest.itStartsAsSoonAsAllThatItReadsIsKeptWhateverElseChanges` | passes |
| `RuleStartsTest.oneThatWaitsOnlyALittleStartsWithItsVersion` | passes |
| `ScoutRenewalTest.whatASilentNodeSaidLastIsUsedThoughAThirdTrailsByMoreThanASlice` | passes |
| `ScoutRenewalTest.whatAHealthyNodeProvesIsOnTimeWhileAScoutIsReplaced` | passes |
| `SettlerHeapTest.manyIndexesOfOneEventTypeShareOneRoom` | passes |
| `SettlerHeapTest.instancesWhoseMatchesCannotFitGetTheirVerdicts` | passes |
| `SettlerHeapTest.manyRequestsAboutOneKeysPastShareOneRoom` | passes |
| `SettlerHeapTest.manyCountsOfOneKeysLongPastShareOneRoom` | passes |
| `SettlerHeapTest.aHubDoesNotPileUpCountsForAnOwnerThatHasPaused` | passes |
| `SettlerHeapTest.countsForAnOwnerThatHasPausedHoldUpNobodyElse` | passes |
| `SettlerHeapTest.testingAHotKeyMakesOnlyItsOwnRuleLateAndThatIsNamed` | passes |
| `SettlerHeapTest.aRuleOfOnEpochReadsAHotKeysPastAfterAFailover` | passes |
| `SettlerHeapTest.anInstanceWhoseEventsTheSettlerTestsEndsWithItsRule` | passes |
| `SettlerHeapTest.theCountsOfOneObligationStayWithinTheHeap` | passes |
| `SettlerHeapTest.aSettlerAndAHubPassTheCountsOfOneObligationOnInSlices` | passes |
| `SettlerHeapTest.slicesAreCountedOnceThoughTheSettlersSuccessorSendsThemAgain` | passes |
| `SimulatorTest.aSiteThatIsCutOffOrLostBreaksNoPromise` | passes |
| `SimulatorTest.healthyClustersGiveEveryVerdictOnTime` | passes |
| `SimulatorTest.aSilentNodeDelaysOnlyWhatNeedsIt` | passes |
| `SimulatorTest.faultsCostTimeButNeverAVerdict` | passes |
| `SimulatorTest.aRecoveryMayItselfBeCutShort` | passes |
| `SimulatorTest.extremeInputsCostNoVerdict` | passes |
| `SimulatorTest.aSubformulaAboutAGroupIsOnTime` | passes |
| `SimulatorTest.aResidualThatCannotBeUnfoldedIsOnTimeThroughChangesOfRules` | passes |
| `SimulatorTest.aCancelledForwardHoldsNoWatermarkBack` | passes |
| `SimulatorTest.aClusterWithTinyHeapsFinishesBeforeTheClose` | passes |
| `SimulatorTest.faultsUnderLoadCostNoVerdictEither` | passes |
| `SimulatorTest.rulesChangeAtOneEpochEverywhereWhateverGoesWrong` | passes |
| `SimulatorTest.aChangeMayDeclareAnEventThatJournalsAlreadyHold` | passes |
| `SimulatorTest.aRendezvousSpeaksOnlyForWhatItWasFed` | passes |
| `SimulatorTest.aGroupsMembersMayCrashOrLagJustAfterABurst` | passes |
| `SimulatorTest.noVerdictWaitsForMoreNewsWhateverIsOutOfStep` | passes |
| `SimulatorTest.aRendezvousIsOnTime` | passes |
| `SimulatorTest.aSilentMemberOfARendezvousDelaysOnlyWhatNeedsIt` | passes |
| `SimulatorTest.journalsWaitForAnIdleHubThatHasJustBeenGivenARule` | passes |
| `SimulatorTest.aVersionThatStartsWithNoMarginIsOnTime` | passes |
| `SimulatorTest.aLedgerThatLeapsDuringAChangeDelaysNoRuleOfAHub` | passes |
| `SimulatorTest.obligationsThatLookBackDoNotHoldUpTheOnesBeforeThem` | passes |
| `SimulatorTest.aLedgerThatLeapsKeepsItsFeedsWhole` | passes |
| `SimulatorTest.whatARestateDecidesIsOnTime` | passes |
| `SimulatorTest.aNewFeedHoldsUpNoAnswer` | passes |
| `SimulatorTest.aCloseIsToldThoughNewObligationsKeepComing` | passes |
| `SimulatorTest.aNodeWhoseLedgerSealsAheadIsOnTime` | passes |
| `SimulatorTest.anOldObligationDoesNotWaitBehindAFreshOne` | passes |
| `SimulatorTest.norBehindOneThatWasCancelled` | passes |
| `SimulatorTest.aRecordLeavesInTimeForTheOldestAnswerThatHasCome` | passes |
| `SimulatorTest.onlyMessagesAreGarbled` | passes |
| `SimulatorTest.aSeedFixesTheWholeRun` | passes |
| `SlicedEpochTest.itStaysInItsShareWhileAnotherLedgerIsSilent` | passes |
| `SlicedEpochTest.successorsGoOnFromTheSliceThatIsLogged` | passes |
| `SlicedEpochTest.anInstanceWithNoDeadlineHoldsUpNoLaterSlice` | passes |
| `SlicedEpochTest.norDoesOneForEachEvent` | passes |
| `SlicedEpochTest.norDoMoreOfThemThanAnEpochMayHaveOpen` | passes |
| `SlicedEpochTest.thoseThatArePostponedDoNotWaitForTheirEpochsInstancesWithADeadline` | passes, since a fix |
| `SlicedEpochTest.aPostponedEpochDoesNotWaitForAnEarlierOneThatHasTooManyOpen` | known bug U11, as on the old core |
| `SlicedEpochTest.theSlicesGoOnOnceThoseAreAbandoned` | passes |
| `SlicedEpochTest.aCloseLosesNoSlice` | passes |
| `SlicedEpochTest.aChangeOfRulesStartsAfterItAndCanAbandonIt` | passes |
| `SlicedInstancesTest.anOwnerStaysWithinItsHeapWhileItCountsTheNodesOfALongPast` | passes †, since a fix |
| `SlicedInstancesTest.allTheRulesOfAnEventGetExactVerdicts` | passes |
| `SlicedInstancesTest.anAbsentNodeHoldsUpOnlyTheVerdictsThatNeedIt` | passes † |
| `SlicedInstancesTest.aNodeThatComesBackIsReadThoughAnotherIsStillAway` | passes |
| `SlicedInstancesTest.aNodeThatIsFarBehindButKeepsMovingHoldsUpOnlyTheVerdictsThatNeedIt` | passes |
| `SlicedInstancesTest.aSlowNodeIsReadBeyondWhereAnotherHasStopped` | passes |
| `SlicedInstancesTest.anInstanceIsNotPutAsideForCountsThatHaveBeenDropped` | passes |
| `SlicedInstancesTest.aNodeThatComesBackIsReadThoughAScoutHasEndedWithoutIt` | passes |
| `SlicedInstancesTest.aRuleWhoseNodeHasClosedDoesNotWaitForTheOtherRulesOfItsEvent` | passes |
| `SlicedInstancesTest.anInstanceWithNoDeadlineLetsTheJournalsBeTrimmed` | passes † |
| `SlicedInstancesTest.aTurnEndsOnceItsSlicesHaveCaughtUp` | gone: turns of sliced instances, whose ends drive its input |
| `SlicedInstancesTest.manyWindowsThatTravelTogetherStayWithinTheHeap` | passes |
| `SlicedWindowTest.throughAGapARestartAndAClose` | passes |
| `SlicedWindowTest.whileNodesAreAbsentAndOnceTheyAreBack` | passes |
| `StuckRoomTest.aFewLargeOnesDoNotHoldUpItsOtherRules` | passes |
| `StuckRoomTest.norDoesASettlerThatDiesWhileItReadsItsJournal` | passes |
| `SubformulaChoiceTest.sparseMatchesAreAskedForAndDenseOnesAreProgressedWhereTheyAre` | gone: subformulas that travel |
| `SubformulaChoiceTest.aHotKeyKeepsItsOneSubscriptionHoweverManyMatchesItBrings` | gone: subformulas that travel |
| `SubformulaChoiceTest.nothingTravelsIfAnotherRuleNeedsTheSameAtomsAnyway` | gone: subformulas that travel |
| `SubformulaChoiceTest.aVeryDenseChainTravelsToItsFirstNodeWhichAsksTheSecond` | gone: subformulas that travel |
| `SubformulaChoiceTest.aChainThatItsSecondNodeCouldDecideAloneNeverTravels` | gone: subformulas that travel |
| `ThreeFullNodesTest.theyFitInItsHeapAndEveryInstanceGetsItsVerdict` | passes |
| `UnknownPastTest.theEpochsBeforeTheFirstAreAGapThatStartsNoInstances` | passes |
| `WakingTest.thoughItComesWithAFirstGapThatTheInstanceDoesNotRead` | passes |
| `WakingTest.thoughItIsThatOfAGap` | passes |
| `WakingTest.thoughItComesWithNewsOfASlowNodeOutsideTheGroup` | passes |
| `WatermarkPromiseTest.aNodeThatGoesOverItsPastDoesNotPassAnOldStateOffAsALaterOne` | passes |
| `WatermarkPromiseTest.norDoesOneThatHadClosed` | passes |
| `WatermarkPromiseTest.aFitThatCrossesANewSubscriptionHidesNoMatchOfTheNewFeed` | passes |

## `node` and `cli`

| test | on the new core |
| --- | --- |
| `BacktestSourcesTest.aSubformulaIsShownWithItsValuesAndItsRoute` | passes |
| `BacktestSourcesTest.aHighCountAtAGroupDoesNotTravelOnAGuess` | gone: subformulas that travel |
| `BacktestSourcesTest.anInstanceThatAskedForAtomsSaysSo` | passes |
| `BacktestSourcesTest.whatIsNoInstanceIsRefused` | passes |
| `ExplainTest.aStoryShowsWhatWasAskedWhatCameBackAndHowTheFormulaShrank` | passes |
| `ExplainTest.anOpenInstanceShowsWhatIsLeftToProve` | passes |
| `ExplainTest.theSubformulaThatTravelledIsShownWithItsSettler` | gone: subformulas that travel |
| `ExplainTest.halfACharacterIsNotTakenForAnotherText` | passes |
| `ExplainTest.aKeyLeadsToItsEventsTheirInstancesAndTheirVerdicts` | passes |
| `ExplainTest.whatIsNoInstanceIsRefused` | passes |
| `ExplainTest.aMalformedInquiryIsRefused` | passes |
| `ExplainTest.onceRetentionHasPassedTheLogStillSpeaksAndStatesComeFromTheCheckpoint` | passes |
| `ExplainTest.aNodeThatDoesNotAnswerIsNamedAndNothingIsGuessed` | passes |
| `ExplainTest.aRestartedOwnerDoesNotClaimThatAtomsTravelled` | gone: subformulas that travel |
| `ExplainTest.anEventIsFoundWhileItsEpochIsOpen` | passes |
| `ClockThrottleTest.aLedgerThatKeepsTimeIsNeverHeldAndAsksNobody` | passes |
| `ClockThrottleTest.aLedgerThatIsAheadIsFollowedAtTheOthersPace` | passes |
| `ClockThrottleTest.aLedgerThatCatchesUpWithTheOthersIsLetThroughAtOnce` | passes |
| `ClockThrottleTest.closedLedgersHoldNobodyBack` | passes |
| `ClockThrottleTest.silentOrUnreachableLedgersHoldNobodyBackForMoreThanASecond` | passes |
| `ClockThrottleTest.ledgersThatHaveLongBeenSendingMayPauseForLonger` | passes |
| `ClockThrottleTest.aLeapDuringASilenceDoesNotLeaveItsOwnerFarAheadOnceTheOthersSendAgain` | known bug U8, as on the old core |
| `ClockThrottleTest.norDoesItIfEpochsAreTimesOfDay` | passes |
| `ClockThrottleTest.thePastIsStillFedAloneThenAndLedgersThatAgreeOutvoteTheClock` | passes |

Every test of these classes passes, with its input and its checks unchanged: `CommandsTest`, `TypedTimeTest`, `AlertTest`, `EpisodesTest`, `GoldenBookmarkTest`, `RuleLabelsTest`, `StallsTest`, `BacktestTest`, `PlanTextTest`, `BackupTest`, `GoldenManifestTest`, `FeedTest`, `HeapTest`, `ProcessesTest`, `JitWarmupTest`, `SteadyPartTest`, `InquiryTextTest`, `StatusTextTest`, `ScriptTest`, `TraceTest`, `ApiFuzzTest`, `ApiTest`, `BackupPinsTest`, `ConsoleTest`, `CostOfRequestsTest`, `DeposedLeaderTest`, `EpochsTest`, `EventPostsTest`, `ExplainNewFormsTest`, `HaltedGroupTest`, `HungOutputTest`, `IngestLimitsTest`, `LargeEventsTest`, `LastingInstancesTest`, `LostJournalTest`, `LostSiteTest`, `MetricsTest`, `NewEventsTest`, `OpenApiTest`, `PassedOnTest`, `PythonClientTest`, `RefusalsTest`, `RelayedReadsTest`, `ReplacedLocalJournalTest`, `ReplacedMachineTest`, `SealsAreNoGuessesTest`, `ServerTest`, `TroublesTest`, `UndoneEventsTest`, `TraceBaselineTest`, `DeploymentFileTest`, `PlacementTest`, `PortPlanTest`, `AgreedClockTest`, `FolderClaimTest`, `IngestLeaseTest`, `IngestQuotaTest`, `JournalReplicaTest`, `MonitorThreadTest`, `RestoreCheckTest`, `SettlingInTest`, `HttpPortTest`, `InquiryQueueTest`, `RequestBodyTest`, `RequestMemoryTest`, `RequestTest`, `TokenQuotaTest`, `VerdictLinesTest`, `DatagramSessionTest`, `DatagramsTest`, `GoldenLinkTest`, `HeadersFuzzTest`, `LinksTest`, `UdpPathTest`, `CensusTest`, `StatusCollectorTest`, `TurnsTest`, `GoldenTokensTest`, `SecretsTest`, `SubscriptionTest`, `LookTest`.

## The rest of `testbed`

The tests of `testbed.sources` and of the release were not run on the new core.

| test | on the new core |
| --- | --- |
| `SmallHeapTest.aFullNodeNamesTheLimitAndMakesRoomWhenEmptyEpochsAreSealed` | **not ported**: it timed out. It expects a full node to refuse its ledger |
| `SmallHeapTest.aNodeSurvivesWithItsStatesAndItsOpenInstancesFullAtOnce` | **not ported**: it timed out. It expects a full node to refuse its ledger |
| `SmallHeapTest.aFullNodeSaysHowToAbandonARuleAndThatMakesRoom` | **not ported**: it failed with 409 or 413, probably from what those two left behind |
| `SmallHeapTest.aHotKeyIsLateAloneAndIsNamedAndRemovingItsRuleEndsItsInstances` | **not ported**: it failed with 409 or 413, probably from what those two left behind |
| `SmallHeapTest.aSilentLedgerFillsNoHeapAndCausesNoRefusal` | **not ported**: it failed with 409 or 413, probably from what those two left behind |
| `SmallHeapTest.keysOfAStateAreRefusedBeforeTheyFillTheHeapAndCanStillBeTurnedOff` | **not ported**: it failed with 409 or 413, probably from what those two left behind |

## Unit tests of `monitor`

These are classed by their names and the classes that they call. Their bodies were not compared with those of the nearest tests.

| test | on the new core |
| --- | --- |
| `CheckpointsTest.aQuietNodeTakesOneEvery300Epochs` | **not ported**: it calls the old classes. The nearest is `GoldenNodeCheckpointTest` |
| `CheckpointsTest.aBusyNodeLeavesItsSuccessorLittleToWorkThrough` | **not ported**: it calls the old classes. The nearest is `GoldenNodeCheckpointTest` |
| `CheckpointsTest.aHeavyOneIsNotTakenEarlyAgain` | **not ported**: it calls the old classes. The nearest is `GoldenNodeCheckpointTest` |
| `HeapShareTest.allSharesTogetherLeaveATenthOfTheHeapOfWhichJournalsTakeHalf` | gone: pooled shares |
| `HeapShareTest.ingestStopsWhileSavedBatchesStillFindRoom` | gone: pooled shares |
| `HeapShareTest.whatStatesBorrowIsTakenFromInstances` | gone: pooled shares |
| `HeapShareTest.aMonitorHasTheRoomThatTheOthersInItsProcessLeave` | gone: pooled shares |
| `HeapShareTest.threeNodesThatWereFullFitInTheSharesOfOneProcess` | gone: pooled shares |
| `HeapShareTest.keysAndObligationsKeepToTheirPartIfTheObligationsComeFirst` | gone: pooled shares |
| `HeapShareTest.statesAndObligationsDoNotBorrowTheSameUnusedRoom` | gone: pooled shares |
| `HeapShareTest.theStatesOfAllSeatsFitInOneProcess` | gone: pooled shares |
| `HeapShareTest.aSettlerBorrowsForAMillionObligationsFromOpenInstances` | gone: pooled shares |
| `EpochSetTest.untilAndSinceAgreeWithTheirDefinitions` | gone: that class |
| `EpochSetTest.unionIntersectionAndDifferenceAgreeWithBits` | gone: that class |
| `EpochSetTest.aRunWithoutEndKeepsNoneWhenItIsShifted` | gone: that class |
| `FlatEvaluatorTest.aFormulaHasTheTruthOfItsTimelineAndIsNotDecidedBeforeWhatItAwaits` | gone: flat code |
| `FlatEvaluatorTest.itLeavesAWindowThatMustMoveOnToProgression` | gone: flat code |
| `FormulaHistoryTest.itAgreesWithATimelineAfterEverySlice` | gone: slices of a window |
| `FormulaHistoryTest.itReadsAnUnknownPastAsAGap` | gone: slices of a window |
| `FormulaHistoryTest.aCopyReadsOnWithoutOneNodeAndLeavesItsOriginalAlone` | gone: slices of a window |
| `FormulaHistoryTest.aResidualSaysTheSameFromTheEpochsThatItReads` | gone: slices of a window |
| `FormulaHistoryTest.whatIsSettledTakesNoRoom` | gone: slices of a window |
| `FormulaHistoryTest.epochsThatWaitForALaterOneTakeAboutABitEach` | gone: slices of a window |
| `ProgressionTest.aCountComesDownAsItsWindowMovesOn` | **not ported**: it calls the old classes. The nearest is `EvaluatorTest` |
| `ProgressionTest.silenceProvesAbsenceOnlyUnderAMarkAndOutsideGaps` | **not ported**: it calls the old classes. The nearest is `EvaluatorTest` |
| `ProgressionTest.theExcludedMiddleWaitsLikeAnyOtherFormula` | **not ported**: it calls the old classes. The nearest is `EvaluatorTest` |
| `ProgressionTest.oneNodesAnswerDecidesWhileAnotherIsSilent` | **not ported**: it calls the old classes. The nearest is `EvaluatorTest` |
| `ProgressionTest.aPastOperatorUnderAFutureOneIsNotWaitedFor` | **not ported**: it calls the old classes. The nearest is `EvaluatorTest` |
| `ProgressionTest.aChainSleepsUntilItsLastLinkCouldFail` | **not ported**: it calls the old classes. The nearest is `EvaluatorTest` |
| `ProgressionTest.aResidualWithNoDeadlineDoesNotGrow` | **not ported**: it calls the old classes. The nearest is `EvaluatorTest` |
| `VerdictCacheTest.aClaimThatCanOnlyWaitStaysTheVeryTermOfItsRule` | gone: the cache of verdicts |
| `VerdictCacheTest.anInstanceThatSleepsWhenToldIsDecidedAsSoonAsItCanBe` | gone: the cache of verdicts |
| `VerdictCacheTest.deeplyNestedClaimsWithNoDeadlineAreDecidedAsSoonAndDoNotBlowUp` | gone: the cache of verdicts |
| `GapsTest.whatSeveralMonitorsOfANodeSaidAddsUpInAnyOrder` | gone: tables of gaps |
| `GapsTest.aTableGivesAGroupTheGapsOfAllItsMembersAsSoonAsTheyAreAdded` | gone: tables of gaps |
| `GapsTest.aTableSaysOnceThatANodeHasRestated` | gone: tables of gaps |
| `ObligationSourceTest.aMatchUnderItsNodesWatermarkIsReportedAndNotBelieved` | **not ported**: it calls the old classes. The nearest is `SessionsTest` |
| `ObligationSourceTest.anObligationThatWasTooLargeProvesNotEvenWhatAnEarlierSourceSaid` | **not ported**: it calls the old classes. The nearest is `SessionsTest` |
| `WatermarksTest.aNodeHasItsOwnPairIfItIsListedAndOtherwiseTheCommonOne` | gone: that class |
| `WatermarksTest.aGroupIsExactlyAsFarAsItsSlowestMember` | gone: that class |
| `WatermarksTest.eachOfManyNodesHasItsOwnPairAndAGroupsSpreadHasThemAll` | gone: that class |
| `CostlyInstancesTest.aProcessorThatIsAsFastAsItShouldBeGivesItMostOfItsTime` | **not ported**: it calls the old classes. The nearest is `CostlyRuleTest` |
| `CostlyInstancesTest.onASlowProcessorItTakesShortTurnsAndLeavesMostOfTheTimeToOthers` | **not ported**: it calls the old classes. The nearest is `CostlyRuleTest` |
| `CostlyInstancesTest.anInstanceThatWasDecidedInTheQueueDoesNotKeepNewsFromItsNeighbour` | **not ported**: it calls the old classes. The nearest is `CostlyRuleTest` |
| `CostlyInstancesTest.manyTurnsMakeARuleCostlyOnlyIfEachTakesMoreThanItsLengthExplains` | **not ported**: it calls the old classes. The nearest is `CostlyRuleTest` |
| `SharingPolicyTest.aJoinWhoseKeysNeverRepeatIsOnlySampledUntilOneDoes` | gone: that class |
| `DigestTableTest.itFindsEachItemOnceUntilThatIsRemoved` | gone: that class |
| `DigestsTest.equalKeysAgreeInEveryProcessWhereverTheirEventsHoldThem` | **not ported**: it calls the old classes. The nearest is `KeyDigestTest` |
| `DigestsTest.aValueInARuleHasTheWordsOfTheSameValueInAnEvent` | **not ported**: it calls the old classes. The nearest is `KeyDigestTest` |
| `DigestsTest.textsThatAreDividedOrOrderedDifferentlyDiffer` | **not ported**: it calls the old classes. The nearest is `KeyDigestTest` |
| `DigestsTest.aNumberDiffersFromTheTextThatSpellsIt` | **not ported**: it calls the old classes. The nearest is `KeyDigestTest` |
| `DigestsTest.everyBitOfAKeyChangesBothPartsOfItsDigest` | **not ported**: it calls the old classes. The nearest is `KeyDigestTest` |
| `DigestsTest.wordsBeyondTheWidthOfAKeyAreIgnored` | **not ported**: it calls the old classes. The nearest is `KeyDigestTest` |
| `DigestsTest.anotherSecretGivesOtherDigests` | **not ported**: it calls the old classes. The nearest is `KeyDigestTest` |
| `NodeSetTest.itContainsItsMembersAndNoOthers` | gone: that class |
| `NodeSetTest.filteringGivesTheIntersectionOrNullIfThatIsEmpty` | gone: that class |
| `NodeSetTest.setsWithTheSameHashAreStillToldApart` | gone: that class |
| `NodeSetTest.itCannotBeChangedOrEmpty` | gone: that class |
| `StructuredKeyTest.itHasTheWordsOfTheEventThatItWasMadeFrom` | gone: the old codec |
| `StructuredKeyTest.serialNumbersShareAShape` | gone: the old codec |
| `StructuredKeyTest.aKeyThatAShapeCannotSpellHasNone` | gone: the old codec |
| `DictionaryCoderTest.theReaderGetsEveryValueThoughRanksChangeAndValuesAreEvicted` | gone: the old codec |
| `DictionaryCoderTest.bothEndsStillAgreeAfterTheCountsOfUsesAreHalved` | gone: the old codec |
| `DictionaryCoderTest.aNewValueReplacesTheRarest` | gone: the old codec |
| `MultiplexerTest.oneMessageReachesEachShardThatThePeerBelievesIn` | gone: a hub's shards |
| `MultiplexerTest.whatAllShardsHaveForANodeLeavesInOneMessage` | gone: a hub's shards |
| `MultiplexerTest.noPartIsTakenWhileOneNeedsAnUnknownVersion` | gone: a hub's shards |
| `MultiplexerTest.aHubRefusesAMalformedMessageWhole` | gone: a hub's shards |
| `MultiplexerTest.aNodeHasNoShards` | gone: a hub's shards |
| `MultiplexerTest.aPartThatAShardCannotReadSilencesOnlyItsSenderAndOnlyUntilARestart` | gone: a hub's shards |
| `MultiplexerTest.aSessionThatHasReadHalfAMessageSaysNothingUntilARestart` | gone: a hub's shards |
| `MultiplexerTest.anObligationWhoseLastAnswerCameInAnUnreadableMessageIsAskedAgain` | gone: a hub's shards |
| `MultiplexerTest.aShardWaitsQuietlyForABlockedPeerAndThenGoesOnInOrder` | gone: a hub's shards |
| `MultiplexerTest.aRestartDropsWhatWasPostedAndWrittenAndEachObligationComesOnce` | gone: a hub's shards |
| `MultiplexerTest.theRestOfACancelledObligationIsReadThoughItsFirstSliceWasAFalseMatch` | gone: a hub's shards |
| `SortedKeyCoderTest.theReaderGetsTheLeadingBitsOfEachDigestWhateverTheirLengths` | gone: the old codec |
| `StructuredKeyCoderTest.keysOfMoreShapesThanAreRememberedComeBackUnchanged` | gone: the old codec |
| `StructuredKeyCoderTest.keysOfMoreSeriesThanAreRememberedComeBackUnchanged` | gone: the old codec |
| `StructuredKeyCoderTest.interleavedSerialNumbersCostUnderTwoBytesEach` | gone: the old codec |
| `ValueCodecTest.valuesComeBackUnchangedWhetherNewRepeatedOrForgotten` | gone: the old codec |
| `ValueCodecTest.aTextThatTheRulesMentionGoesByItsNumber` | gone: the old codec |
| `WatermarkCodecTest.watermarksComeBackWithAllTheirExceptions` | gone: the old codec |
| `WatermarkCodecTest.anExceptionThatCoversAMessageThatWasNeverReadIsRefused` | gone: the old codec |
| `WatermarkCodecTest.theReaderLearnsAllGapsFromTheirChangesAlone` | gone: the old codec |
| `WatermarkCodecTest.gapsThatHaveBeenToldAreNotToldAgain` | gone: the old codec |
| `LateObligationTest.aMatchLongAfterTheSearchDoesNotWaitForTheJournal` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `LateObligationTest.aMemberThatIsAwayDoesNotKeepBackWhatTheOthersSay` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `LateObligationTest.aSearchEndsThoughTheMembersAreSlowInTurn` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `MessagesFuzzTest.randomDamageIsReadOrRefused` | gone: the old codec |
| `RendezvousTest.eachMatchComesOnceAndBeforeItsWatermark` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `RendezvousTest.lateObligationsAreAnsweredAsExactly` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `RendezvousTest.soTheyAreWhileMembersAreAway` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `RouterTest.silenceIsClaimedOnlyWhereThereIsNoMatch` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `RouterTest.anObligationThatGoesAgainAfterAFalseMatchIsNotCoveredBeforeItsAnswer` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `RouterTest.aRendezvousAnswersAFingerprintThatMeetsItsOwnKeyWithoutARepeat` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `RouterTest.theLastAnswerAfterAFalseMatchEndsNoOtherObligation` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `RouterTest.aDeferredObligationIsNotCoveredByWhatItsNodeHadReachedBeforeItRestarted` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `RouterTest.aClosingRendezvousDoesNotGiveBackWhatWatermarksHaveEnded` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `RouterTest.aFeedThatBeginsWhileItsNodeCatchesUpIsNotCoveredByTheOldWatermark` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `BackfillTest.ownersThatCatchUpMakeItReadEachEpochOnceThoughTheirWindowsOverlap` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `BackfillTest.anOwnerThatFallsSlowlyBehindNeverMakesItReadAnEpochTwice` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `CatchingUpTest.indexesWithManyLookBacksShareTheirPassesThroughTheJournal` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `CatchingUpTest.deferredObligationsCostNothingWhileTheyWait` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `CatchingUpTest.aNodeThatIsBehindAnswersAboutANewIndex` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `CatchingUpTest.aSearchFromLongAgoReachesThePresentOfANodeThatIsBehind` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `CatchingUpTest.aShortLookBackDoesNotWaitForALongOne` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `CatchingUpTest.everNewIndexesDoNotStarveAnOldObligation` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `CatchingUpTest.anOwnerThatStaysFarBehindDoesNotStarveAnOlderObligation` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `CatchingUpTest.aReplayOfStatesReachesThePresentOfANodeThatIsBehind` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `CatchingUpTest.aFeedOfThePastLeavesOutEpochsThatAreTrimmedAsItReadsThem` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `CatchingUpTest.soDoesTheLoadingOfAHistory` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `CatchingUpTest.soDoesASearchOfTheJournal` | **not ported**: it calls the old classes. The nearest is `SettlingCostTest` |
| `ExplainedStatesTest.anInquiryFollowsOnlyTheKeysThatItAsksAbout` | **not ported**: it calls the old classes. The nearest is `StatesOfAStoryTest` |
| `HistoryTest.aWholeKeyFindsItsNewestEventsAmongThoseThatAreStillHeld` | gone: that class |
| `HistoryTest.aFingerprintFindsAllOfOneKeyThatItFitsAndNothingOnlyIfNoneDoes` | gone: that class |
| `HistoryTest.aKeyThatDiffersOnlyInTheLastBitsOfItsDigestIsNotFound` | gone: that class |
| `HistoryTest.itMakesRoomByForgettingWholeEpochsAndNoMoreThanItMust` | gone: that class |
| `OldStateFeedTest.everyKeyThatWasOnIsFedByTheEndOfItsFirstEpoch` | **not ported**: it calls the old classes. The nearest is `ForgottenStatesTest` |
| `SettlerCheckpointTest.theSettlerGoesBackToWhatItKnewBeforeTheLostEpochs` | **not ported**: it calls the old classes. The nearest is `AcceptedLossTest` |
| `SettlerCheckpointTest.aPastThatHadOutgrownMemoryIsWoundBackToAnEpochThatIsKept` | **not ported**: it calls the old classes. The nearest is `AcceptedLossTest` |
| `SettlerCheckpointTest.aSnapshotAtTheEndOfAJournalIsNotMovedBeyondIt` | **not ported**: it calls the old classes. The nearest is `AcceptedLossTest` |
| `SettlerCheckpointTest.everyViewOfAJournalPassesEveryQuestionOn` | **not ported**: it calls the old classes. The nearest is `AcceptedLossTest` |
| `StateSnapshotTest.itFollowsEventsGapsAndRestatesAsTheStatesDo` | gone: that class |
| `StatesAfterAPastTest.aKeyIsUnknownUntilTheFirstRestatementEvenAfterACheckpoint` | **not ported**: it calls the old classes. The nearest is `UnknownPastTest` |
| `UpcomingWindowsTest.saysNothingOfAKeyThatIsOffAgainWhenTheWindowBegins` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `UpcomingWindowsTest.tellsAKeysValueOnceItHasReachedTheWindow` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
| `UpcomingWindowsTest.feedsNoKeysBeforeItHasReachedTheFeedsFirstEpoch` | **not ported**: it calls the old classes. The nearest is `CoverageInvariantTest` |
