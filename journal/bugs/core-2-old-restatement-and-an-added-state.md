# core-2: a restatement from before a state was declared turned that state off

Found by a model that tested the core with real processes.

**How it showed.** One ledger had cleared a backlog, which ended with a restatement in epoch 799. Another was slower. `apply` then added a state, in a version that started at epoch 360.
No ledger ever spoke of that state, yet `frozen(...)` was `broken` and `not frozen(...)` was `met`.

**Cause.** An added state began at `min(present, start)`. A version's start follows the grants, and so the monitors, and a journal can be beyond them all. Every restatement from the state's first epoch on counted for it.
By reading, the same held of a restatement in a source's open epochs, which are behind the clock by its lateness.

**Fix.** `StateStart` has two epochs. Events count from the first, as before. Restatements count from the second, which is the first epoch that no journal had begun, and with sources no earlier than the clock.
An earlier restatement makes each key unknown that it has no event for. `apply` prints that epoch, and `GET /v1/rules` has it as `restatements_from`.
The change was already logged with `present`. That is now also noted for new events and for sources, if it is beyond the earliest start that the version could get.

**Options.**

| Option | Why not |
| --- | --- |
| Begin the whole state at `present` | It throws away the slower ledgers' events in between, which do decide keys. |
| Ignore an early restatement | It can turn a key off without an event, so a key that was on would stay on. |
| An epoch for each node | A slow ledger may still have an old restatement in its backlog: see [P105](p105-a-restatement-right-after-apply.md). |
| A note in each journal, as for added fields | It would serve a node that is cut off. But a restatement just after `apply` would race with it, and it changes the journal's format. |

**What is left.** The cluster knows where a restatement was saved, and not when it was made. One that arrives while `apply` runs, or later, is trusted if its epoch is late enough. So ledgers must still be prepared first.

**Tests.** `NewStatesTest.aRestatementThatWasSavedAheadOfTheVersionDoesNotCount` and `noStateIsAddedWhileANodeDoesNotSayHowFarItIs`, and `AddedStateTest` for explanations.

**Cost.** Availability: a state cannot be added while a listed node's journal does not answer, since it may hold a restatement in any epoch. Other changes are made as before. No format changes.

## The rest of it: a restatement that is dated ahead (late-1)

Found by a model that attacked this fix with real processes.

**How it showed.** An exact writer's clock was 30 s ahead, within `max_ahead`. It restated, and then a state was added. `apply` printed an epoch 17 s before that restatement, and `frozen(...)` was `broken` though nobody had spoken of it.

**Cause.** The fix took a source to hold records only up to the clock.

**Fix.** A source's status has `first_empty_epoch`, which moves before a post is acknowledged. Restatements count from no earlier than that.
The clock plus `max_ahead` was the other option. With right clocks too, it would have ignored every restatement of the minute after `apply`.

**Test.** `NewStatesTest.norDoesOneThatASourceHoldsAheadOfTheClock`.

**Cost.** One more member in the status. No state is added while a source that restates has no status, as during its failover, or is led by an earlier release. One record far ahead delays the first restatement that counts, at every node.

**What is left.** A restatement that is dated ahead and still unread in a topic counts as one that arrives later.

## The last of it: a restatement while `apply` runs (late-5)

Found by a model that attacked this fix with real processes.

**How it showed.** A ledger that is ahead of the version's start restates in every epoch, while `apply` adds a state and its events. Some of those restatements are acknowledged under version 1, and yet make `not frozen(...)` `met`.
That moment was about 0.5 s long with a follower of the log paused, and at most one restatement wide with no fault.

**Cause.** `apply` asks how far the journals are, and commits afterwards. Nothing holds them meanwhile.

**Fix.** Each journal [promises to take no restatement](../promises-to-a-change.md) until it knows the outcome, and says how far it is only then. That page has the other options, and the cost. [A refused restatement that is sent again](a-resent-restatement-turns-a-new-state-off.md) needed another cure.

**Tests.** `NewStatesTest.norDoesOneThatIsSavedWhileTheChangeIsMade` now restates from the moment at which the change waits for a silent process, and leaps 1,000 epochs each time. With one epoch at a time the version started ahead of the ledger, and the test passed with no fix. It now failed in 3 runs of 3 without it. `ChangePromisesTest` holds a change open, for a ledger with a failover, a post and a topic.
