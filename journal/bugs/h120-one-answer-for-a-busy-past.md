# H120: one answer held a busy key's whole past

Found by a model that tested the heaps at e2d2d397.

## How it showed

500 refunds of one merchant, under a day's sum, killed a node and its next replica in 400 MiB.

## The cause

The store answered a batch at once, with its rows times their epochs of matches, and asked for no credit.

## The fix

It answers a stretch of epochs at a time, of about 16,384 matches, and only with credit. The owner then has time to give up instances. No process died then, but only 16 of the 500 verdicts came in two minutes.
Now instances in the heap [keep running totals](../folding-matches-as-they-come.md), and the store reads a key once for all of them and answers with totals.

Stored instances had the same fault, since a settler gathered the whole past of a batch in its heap. A search that finds over 131,072 matches now begins again with a quarter of its rows, and a cursor can include part of a batch.
A stored sum, minimum or maximum of a fixed window keeps a running total, large rows count as more work, and a scan stops at a MiB. One instance's past is still not divided, which is [H89](h89-one-instances-matches-have-no-bound.md).

## The test

`StoredAnswersTest.aBusyKeysPastIsAnsweredInPieces` and `aStoredSumKeepsATotalOfItsBusyPast`. `DurablePathTest.answersInTinyPiecesAreRightThroughCrashesAndLostStores` checks the verdicts of divided searches.
`OwnerLimitsTest.soAreAHundredOfTheSameKey` and `FoldedInstancesTest.hundredsOfTotals…` test the totals.
