# A long backlog was scanned again and again

**Fixed,** by [keeping what scans read](../clearing-a-backlog.md). The reproduction on real processes was not run again. Found by a model that ran the reproduction of H1 on the new core at e2d2d397.

## How it showed

24 nodes on four cores, with a deadline of 1,000 epochs at a group, were all killed and started again. 90 s later, verdicts were 53, 64 and 8 s late in three runs.

## The cause

The restart took over 400 epochs, and a settler's index kept 380, however much room it had. So a scan of the backlog kept nothing that it read.
Owners ask about a backlog a few dozen epochs at a time, and each time every member scanned its journal up to the present.
An owner gets an eighth of its budget while its settler scans, which made the pieces smaller still.

We first suspected the durable path, which had more of the samples in thread dumps. It was left as it is.

## A fix that was undone

When a second scan soon begins that far back, the index kept 16 times its epochs for a while, within its usual bytes.

The reproduction still failed on most runs. It allows 3 s. Of four runs, one was on time 70 s after the kill, and the others were 4, 5 and 5 s late after 90 s. The processes take about 40 s of that to start.
It also made settlers grow while another node is absent, by 1.4 MB where `AbsenceTest.settlersAndHubsDoNotGrow` allows 0.4. Keeping only the epochs that the scan reached mended one of that test's two cases. So we took it out.
A cure must tell a backlog from the steady asking of stored instances. Another thing to try is to let the durable path's copying and asking give way while a node catches up.

## The test

`SettlingCostTest.aLongBacklogIsReadTwiceAtMostHoweverManyBatchesAskAboutIt` fails without the fix. Its 1,000 epochs then take 9,750 reads, since the journal is scanned for each piece.
