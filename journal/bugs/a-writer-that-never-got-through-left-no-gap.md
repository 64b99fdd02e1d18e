# An exact writer that never got through left no gap when it was taken out

Found by a model that tested b7d53136.

**How it showed.** A deploy added the writer `v2`, which started with its run file and served 20 payments, but could not reach the cluster. The operator rolled back, and took `v2` out of the list. All 20 paid sales were `broken`. If its link failed only after its first post, they were `undecided`.

**Cause.** The fix of [H310](h310-a-writer-that-was-taken-out.md) gives up each saved writer that the new list lacks. A writer was saved only with its first post, so this one was simply forgotten, and the epochs that had waited for it were sealed. Before run files, the Python writer could not start without that post.

**Fix.** A leader saves every listed writer as it begins, and gives up those that are no longer listed and have never posted. It does so after an edit of the machine's file too, which had the same effect. No format changed.

`status` also offered `last=true` for any silent writer. That vouches for the silence, so it now says for which.

**Test.** `ExactWritersTest.soDoesOneThatHasNeverPosted`. `aWriterThatNeverBeganIsForgottenWithItsName` had demanded the seal, and now demands the gap.

**Cost.** To take out a name that was never used leaves a gap for the time that the node waited for it. One post with `seq=1`, `last=true` and an `until` in the far past avoids that, and is the word that it never ran.

## The first fix needed a leader to have saved the name

**How it showed.** A node's only writer served 20 payments, never reached the cluster, and was replaced. All 20 paid sales were `broken`. The first model had expected that only with `--no-past`. Another ran it, and got the same without, since a successor whose run file says `new` vouches for all open time.

**Cause.** The first list was saved only with the first request of any writer. And a list that came and went while the node had no leader was never saved.

**Fix.** A leader asks the history of the rules which writers have been listed since the settings that its journal has noted. Any that is neither saved nor listed now is given up. That history lacks edits of the machine's file, so a leader also saves new names at its first tick. No format changed.

**Tests.** `SourceTermTest.anExactWriterThatNoLeaderHasEverListedLeavesAGapWhenItIsReplaced` and `ExactWritersTest.evenIfNoWriterHasPostedAndOnlyTheMachinesFileIsEdited`. Each fails without its half.

**Cost.** One entry at an exact source's first start. To correct a misspelt name before any post now leaves the gap too.

**Limit.** A name that only the machine's file ever had, and only while its node had no leader, is in nothing that the cluster keeps.

## States began off after that gap

Found by another model, on real processes. The only writer of a source with `"states": "off"` was replaced before its first post. States begin off when the last writer begins, and that was after the gap, so five accounts that the first writer would have frozen were off, and their checks `broken`. After one post of that writer they were `undecided`.

Now states begin off no later than the gap, which so leaves them unknown, as a restore does that loses the first posts. `ExactWritersTest.itMayHaveChangedStatesBeforeTheLastWriterBegan` failed before. No format changed.

**Cost.** To take out a name that was never used, before all writers have begun, leaves each key unknown until its next event. One post with `seq=1` and `last=true` avoids that too.

### And after a writer's own gap

That model suspected the same of a writer that says `gap=true` before the last one has begun. A third reproduced it on real processes, and also with a bad record under `"bad": "gap"`: five of five checks were `broken` each time. Both are `undecided` now, and with nothing lost the states still begin off.

A declared gap and a bad record now count as possible changes of a state, as a saved change does. `ExactWritersTest.statesDoNotBeginOffAfterAWritersGapOrBadRecord` failed for both before. The bad record counts at every kind of source.

**Cost.** Such a loss before the source's first whole epoch leaves each key unknown until its next event, as any later one does.

### The attack on that fix

A fourth model found four more ways to five false `broken` of five, on real processes. Each was `undecided` if the loss came after the first whole epoch.

- The fix had left out a gap in a writer's very first post. A Python writer with a run file sends one if its first run began while the cluster was away, and crashed. It counts now: `ExactWritersTest.statesDoNotBeginOffAfterAGapInAWritersFirstPost`.
- Wrong settings passed a writer's changes over, and were mended before the last writer began. That change's gap counts now, if any record had been read: `ExactWritersTest.norAfterRecordsThatOtherSettingsHaveRead`.
- A Kafka partition had a hole in its ticks before another's first tick. That counts now: `DroppedRecordsTest.butNotAfterAHoleInAnotherPartition`.
- The fourth is [open](#a-refused-first-post-of-history).

First starts of two Python writers, 3 s apart, still begin off: with and without run files, with `new`, and while the cluster is away. But one with no run file that restarts before the other has begun now leaves states unknown, since each such stop is a gap. Bad lines at the start of a file in `backtest` leave states unknown, as they should. An outage of the brokers before the last partition's first tick was not tried, and looks like the same mistake (`TopicWatch.addGap`).

Those three fixes have had no attack of their own. An outage of the brokers before the last partition's first tick was only read. Its gap does not count, though a hole that it leaves in another partition's ticks does.

### A refused first post of history

A named writer's first post of history is refused, and the writer drops it. History then counts from the next post, and states begin off there, after the gap. `RefusedHistoryTest` shows it, as **refused-history**.

`GuessedWriters.doubt` could report each doubt as a possible change. That was not tried so near the release: posts that are refused while a cluster starts are doubts too, so ordinary starts might lose their states.
