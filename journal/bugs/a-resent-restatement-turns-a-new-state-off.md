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
| **It names or holds events, which matters only for a state that came with its events** | Chosen, and the only one that was built. An undeclared name is refused, so it cannot be claimed too early |

**Tests.** `ChangePromisesTest.aRefusedRestatementThatIsSentAgainDoesNotTurnANewStateOff`, which was marked, passes unchanged. `NewStatesTest.oneCoversAStateWithNewEventsOnlyIfItNamesOrHoldsThem` has the three kinds across a restart, and `AddedStateTest` has explanations.
`aRestatementThatWasSavedAheadOfTheVersionDoesNotCount` had demanded that a bare restatement count for a state with new events, which is this bug. That one now names the event.

**Cost.** Format level 14: two bytes for each restating batch. A restatement that names nothing, and has no key of such a state on, now leaves that state unknown where it was rightly off. No design avoids that, since its bytes are those of the resent one. What earlier releases saved is read as before.

**What is left.** If the events were declared by an earlier change, a restatement is trusted as before. So ledgers must be prepared, and have saved what they wrote before that, when the state is added. That is so even if it says that it did not know them: `NewStatesTest.evenIfAnEarlierChangeDeclaredThem`, marked **two-changes**.
A batch that holds a new event is taken to have been written as a whole after its declaration.
