# W25: `feed` left out a batch that was never saved

Found by a tester of the clients, on real processes.

**How it showed.** A trace that had grown was fed again after its node had trimmed epoch 0. The new part began with a `restate` that had no events. `feed` left that out and exited with 0,
and a verdict that `backtest` gave as `met` was `broken`. A trace that contradicted what the node still kept was also taken in silence.

**Cause.** [P10's fix](p10-three-commands.md) passed over every batch that did not end after the node's position, once one was refused as too old. An empty batch at that position ends there, saved or not.

**Fix.** A batch counts as saved only if it begins before the position. Saved batches are sent again in groups, and a group that is too old is halved, so only what the node no longer keeps is passed over.

**Tests.** `FeedTest.anEmptyRestateAtTheNodesPositionIsNotTakenForSaved` and `alsoIfItDiffersOnlyInWhatATrimmedJournalStillKeeps`.

**Cost.** For each 10,000 saved events or batches, `feed` makes two more small requests. If those are trimmed, it sends about twice their bytes in up to 15 tries.
