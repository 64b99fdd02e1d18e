# H120: one answer held a busy key's whole past

Found by a model that tested the heaps at e2d2d397.

## How it showed

500 refunds of one merchant, under a day's sum, killed a node and its next replica in 400 MiB.

## The cause

The store answered a batch at once, with its rows times their epochs of matches, and asked for no credit.

## The fix

It answers a stretch of epochs at a time, of about 16,384 matches, and only with credit. The owner then has time to give up instances. No process dies, but the rule is slow: 16 of the 500 verdicts came in two minutes. There are no running totals, so each instance reads every match.

Still open: `PastSearch` gathers all the past matches of a batch of stored instances in the heap.

## The test

`StoredAnswersTest.aBusyKeysPastIsAnsweredInPieces`.
