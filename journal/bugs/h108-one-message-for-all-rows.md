# H108: a gap is told to all stored rows in one message

Found by a model that tested stored instances at e2d2d397.

## How it showed

One gap and a restatement killed the owner of 2 million stored holds in 400 MiB, at every start.

## The cause

`DurableSettler` and `MemberStream` visit all rows of a state in one step, and the owner can commit nothing until it has applied them all.

## The fix

**Open.** Nothing has been built. The plan is to pause the visit when a feed has no credit, and to send matches ahead of the cursor. The owner would store them, ignore them until the cursor covers them, and wake their rows by deadlines. A match that is sent again must replace the earlier one, and a satisfied row may go only once it is covered. That changes what a stored row means.

## The test

`StoredAnswersTest.aGapIsToldToTheRowsOfAStateOverManySteps`, which is expected to fail.
