# H122: a busy key put all its rows into every commit

Found by a model that tested the heaps at e2d2d397.

## How it showed

Under a day's limit for one merchant, 6,000 payments wrote 204 MiB of journal. With a merchant for each they wrote 0.5.

## The cause

Each match rewrote every open row of its key. Many matches forced a commit at once, to give the settler credit. The row of a sum also kept every match.

## The fix

Credit no longer needs a commit, and a sum keeps a running total. While rows are rewritten over 1,024 times between two commits, only every tenth commit has the rows that new epochs have changed.
The others save the cursors at the epochs of that commit, so a successor is told those matches again. Rows with steps or large reports are still in every commit.

The reproduction now writes 9.0 MiB. That is still a busy key's open rows once in ten seconds, and each match still costs a judgement of each row. To keep a key's matches once for all its rows would end both, and was not built.

## What it costs

After a failover under such a load, the owner takes up to ten seconds of matches again before its stored instances go on. Journals keep those epochs.

## The test

`StoredAnswersTest.aBusyKeyDoesNotPutAllItsRowsIntoEachCommit`. Without the fix it commits 10 MB for a count and 118 MB for a sum, where 3.6 are allowed.
