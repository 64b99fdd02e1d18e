# A resent restatement turned a new state off

Found by a model that attacked the [promises to a change](../promises-to-a-change.md) with real processes. It is what was left of [late-5](core-2-old-restatement-and-an-added-state.md#the-last-of-it-a-restatement-while-apply-runs-late-5).

**How it showed.** A ledger that is ahead of the version's start restates, while `apply` adds a state together with its events. It gets status 503, and sends the same bytes again, as it must. They are saved after the change, and `not frozen(...)` is `met`. If the restatements end before the change, it is `undecided`, which is right.

**Cause.** A restatement said that every key which it has no event for is off, and did not say of which states. The node took it for all that are declared in its epoch. This one was written when the state's events could not be sent yet, so it holds none.
The promise orders the *saving* of a restatement and the change. The fault lies in when it was *written*, and a node cannot see that: these bytes equal those of a ledger that knows the state and has no key on.

**Fix.** A journal saves with each restatement of a ledger how many types of events its writer is known to have had. That is the most of three numbers: the cluster's first types, those up to the newest that the batch holds, and those up to the newest that it names in `knows`.
Each depends only on the bytes, so a repeat gets the same. A state whose `from` event came with it is covered only by a restatement that knows that event (`StateStart.isCoveredBy`). Any other leaves the keys unknown that it has no event for.

`WallClockLedger` names the declarations that it had when the restatement began. A plain `Ledger` names none by itself, since its caller may be sending what it recorded long ago, as `feed` does.

Sources need no mark, and so neither does the Python client, which posts only to them. `apply` refuses a state with new events in a cluster that has a source, and a writer can send a type before it is declared.

| option | why or why not |
| --- | --- |
| Count restatements only beyond the epochs of those that were refused | It needs a second entry of the control log. A restatement that still waited in the ledger's buffer was never refused |
| Refuse it for good, so that the ledger writes it anew | Ledgers must send the same bytes again after a fault, and the buffered one escapes this too |
| It names states, or a version of the rules | The Java client knows neither, and a version's number says nothing of what a program can send |
| One that names nothing covers no added state | Every ledger that was prepared as the manual says would leave its added states unknown for good |
| Go by the fingerprint of a binary request | That is made when the request is sent, and not when the restatement is written |
| **It names or holds events** | Chosen, and the only one that was built. An undeclared name is refused, so it cannot be claimed too early |

**Tests.** `ChangePromisesTest.aRefusedRestatementThatIsSentAgainDoesNotTurnANewStateOff`, which was marked, passes unchanged. `NewStatesTest.oneCoversAStateWithNewEventsOnlyIfItNamesOrHoldsThem` has the three kinds across a restart, and `AddedStateTest` has explanations.
`aRestatementThatWasSavedAheadOfTheVersionDoesNotCount` had demanded that a bare restatement count for a state with new events, which is this bug. That one now names the event.

**Cost.** Format level 14: two bytes for each restating batch. A restatement that names nothing, and has no key of such a state on, now leaves that state unknown where it was rightly off. No design avoids that, since its bytes are those of the resent one. What earlier releases saved is read as before.

## The events came with an earlier change (two-changes)

**How it showed.** A model's test, `NewStatesTest.evenIfAnEarlierChangeDeclaredThem`: one change declares the events, and a second adds the state. A restatement that says that it knew neither event is saved after both, and gives a false `broken`.

**Cause.** The fix above took every ledger to know all types that were declared before the state's own change. It also looked only at the `from` event, so a state with an old `from` and a new `to` was covered by any restatement, even with one change.

**Fix.** A restatement covers an added state only if it knows both events. To know a type that came with the state, or later, stands for knowing `to`, so a batch that holds the `from` event of a single change counts as before.
To check only those that state `knows` would leave the bug for every older ledger, and the journal does not record whether the number was stated.

**Tests.** That test has lost its mark. `oneMustKnowBothEventsOfTheState` adds only the `to` event, with one change and with two.

**Cost.** A ledger that names nothing now leaves such a state unknown, where it may have been rightly off. The changelog has the upgrade step. No format changes. Restatements of sources, and all that were saved before level 14, have no such number and are read as before.
One that a build of level 14 saved before this fix is read by the new rule, so a key may be unknown where it was off. No release was such a build.

## A backlog from before the ledger was prepared

**How it showed.** A ledger knows both events, but is not yet prepared for the state, and restates. All ledgers have a backlog, so that restatement is saved after the state is added, in an epoch that none had begun. A model's test got a false `broken`.

**Fix.** Where epochs are times of day, the epoch says when a restatement was written. So restatements count only from the clock's epoch at the `apply`, as they did with sources. `NewStatesTest.norDoesOneThatALedgerStillHadToSendIfEpochsAreTimesOfDay` shows it.

**Cost.** While ledgers send history into such a cluster, no restatement of that history covers a state that is added meanwhile. Its events still count. A ledger that always runs behind the clock must wait for the printed epoch too: on real processes, one that was 20 s behind and restated at once got `undecided`, where 0.3.0 gave `broken`. The changelog has the upgrade step.

## What is left

If epochs count from 0, or a ledger's are ahead of the clock, **no node can mend it**. Let one ledger write a restatement before it is prepared, and another write one after, with no key on. Both reach the node after the `apply`, with the same bytes and epoch, and the manual promises that the second covers the state. Only the writer could say more, and to demand that leaves the added states of every existing ledger unknown for good, as in the table above.
`NewStatesTest.norIfTheyCountFromZero` is the first run, marked **unprepared-backlog**, and the last step of `aRestatementThatWasSavedAheadOfTheVersionDoesNotCount` is the second.
A batch that holds a new event is taken to have been written as a whole after its declaration.
