# A busy epoch of a backlog was summed twice

Found by a model that tested the first fix of [H120](h120-one-answer-for-a-busy-past.md), which caused it. No release had it.

## How it showed

A ledger was away for 3,000 epochs, and then sent its backlog. 328 of 900 right totals were `broken`, with sums of 200 in place of 100.

## The cause

The store had sent some of one epoch's matches ahead of their coverage. It then found the batch too busy and gave it to the settler, which answered that epoch again.

## The fix

A search that has sent matches ahead finishes that stretch itself. It also always sends the coverage of such a stretch, which it could leave out if no match was left for the last answer.

## The test

`StoredAnswersTest.aBusyEpochOfABacklogIsSummedOnce`.
