# H108: a gap was told to all stored rows in one message

Found by a model that tested stored instances at e2d2d397.

## How it showed

One gap and a restatement killed the owner of 2 million stored holds in 400 MiB, at every start.

## The cause

A settler or a keeper visited all rows of a state in one step, and sent an epoch's matches in one frame. The owner could commit nothing until it had applied them all. A busy key did the same.

## The fix

`Visits` goes through rows over many steps. Matches go ahead of their cursor in pieces of 16,384, and the visit pauses while four pieces are untaken. Credit now comes when the owner takes a piece, and not when it commits.
An owner that is away is left behind, and is later offered that epoch again, so it holds up no other.

The owner stores such matches at once. The evaluator already counts a saved event at once, and a state only when its epoch is complete. A row has each node's matches in order, so it knows a repeat by its epoch.

To have the owner ask everything again would have needed no new frame. But a key that overflows in every epoch would then never have been answered.

## What it costs

The formats `monitor-frames` and `state-store` have new versions. After a gap, an owner's stored instances that read that node still wait until all its rows about states have been told.

## The tests

In `StoredAnswersTest`, `aGapIsToldToTheRowsOfAStateOverManySteps` fails without the fix. `DurablePathTest.answersInTinyPiecesAreRightThroughCrashesAndLostStores` holds pieces of 1 to 40 matches against the oracle, and passed with 120 seeds.
