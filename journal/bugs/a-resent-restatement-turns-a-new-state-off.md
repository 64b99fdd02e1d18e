# A resent restatement turns a new state off (resent-restatement)

Still open. Found by a model that attacked the [promises to a change](../promises-to-a-change.md) with real processes. It is what is left of [late-5](core-2-old-restatement-and-an-added-state.md#the-last-of-it-a-restatement-while-apply-runs-late-5).

**How it showed.** A ledger that is ahead of the version's start restates, while `apply` adds a state together with its events. It gets status 503, and sends the same bytes again, as it must. They are saved after the change, and `not frozen(...)` is `met`. If the restatements end before the change, it is `undecided`, which is right.

**Cause.** A restatement says that every key which it has no event for is off, and does not say of which states. The node takes it for all that are declared in its epoch. This one was written when the state's events could not be sent yet, so it holds none.

**Why the promise does not cure it.** The promise orders the *saving* of a restatement and the change. The fault lies in when it was *written*, and a node cannot see that: these bytes equal those of a ledger that knows the state and has no key on.

| option, weighed by reading | trouble |
| --- | --- |
| Count restatements only beyond the epochs of those that were refused | The change is committed by then, so it needs a second entry of the control log. A restatement that still waited in the ledger's buffer was never refused |
| Refuse it for good, so that the ledger writes it anew | Ledgers must send the same bytes again after a fault, and the buffered one escapes this too |
| **A restatement names the states, or the version of the rules, that it was written for** | It would cure this. It changes the API, the clients and the journal's format, and one that names nothing could count for no added state, so ledgers would have to be changed |

None was built. Until then [the manual](../../docs/changing-rules.md#adding-a-state) says to restate nothing during such a change.

**Test.** `ChangePromisesTest.aRefusedRestatementThatIsSentAgainDoesNotTurnANewStateOff`, marked `resent-restatement`. It keeps the journal's promise open around the change, so the refusal needs no race.
