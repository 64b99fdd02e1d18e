# A long backlog was scanned again and again

Found by a model that ran the reproduction of H1 on the new core at e2d2d397.

## How it showed

24 nodes on four cores, with a deadline of 1,000 epochs at a group, were all killed and started again. 90 s later, verdicts were 53, 64 and 8 s late in three runs.

## The cause

The restart took over 400 epochs, and a settler's index kept 380, however much room it had. So a scan of the backlog kept nothing that it read.
Owners ask about a backlog a few dozen epochs at a time, and each time every member scanned its journal up to the present.
An owner gets an eighth of its budget while its settler scans, which made the pieces smaller still.

We first suspected the durable path, which had more of the samples in thread dumps. It was left as it is.

## The fix

When a second scan soon begins that far back, the index keeps 16 times its epochs for a while, within its usual bytes.

**The reproduction still fails on most runs.** It allows 3 s. Of four runs, one was on time 70 s after the kill, and the others were 4, 5 and 5 s late after 90 s. The processes take about 40 s of that to start.
The next thing to try is to let the durable path's copying and asking give way while a node catches up.

## The test

`SettlingCostTest.aLongBacklogIsReadTwiceAtMostHoweverManyBatchesAskAboutIt`. Its 1,000 epochs took 9,750 reads before.

## The cost

The index can fill its tenth of the heap during a backlog. What is older or larger than that is still scanned for each piece.
