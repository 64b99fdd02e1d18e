# A backlog of lasting instances

## The problem

A settler's ledger sent 6,000 epochs of 500 captures, and the owner's as many of 500 holds with a deadline of a day, both unpaced. The long rule then gave no verdict for as long as it was watched, which was 158 s. The short one was on time.

The settler's thread was found in `Scan`. Each stored batch of 4,096 obligations had the journal scanned from its own epoch up to the index in the heap, and one batch was searched at a time.
That is 730 scans of 1.5 million events on average. The cost grows with the square of a backlog, so after a long enough absence an owner would never have caught up.
`bench days` had missed it, since its history has no captures.

## Options

| option | outcome |
| --- | --- |
| search 32 batches together | not built. It is still quadratic, and holds 32 times the matches |
| keep the feed at the owner's epoch | not built. While the owner's ledger is silent its old instances need answers, so the feed is already ahead when the backlog comes |
| one pass of the journal against all stored rows | not built. It needs a second cursor in the owner's store |
| **file the backlog's events by key**, as for a long look-back | chosen. It stores no new kind of row, and serves the batches of the other paths and of keepers too |

A node counts the epochs that are scanned for each index, in windows of 600 epochs or more. Once that is eight times what filing would cover, it files up to the present. The rows go when the journal has dropped their epochs.
A batch that reads more than 65,536 rows goes back to the scan, which answers within its credit.

In one run on four cores, the long rule was on time again 51 s after the last of the 6 million events was acknowledged, and stayed so through both failovers. Each process had 292 MiB on its disk in place of 173.

## Silence that was never told

A search of filed epochs answered only if it found something or ended a window. The settler took the batch from there, and owed nothing until its next epoch. A look-back is filed with a lag, which hid this, but a backlog is filed up to the present.
So an instance that silence within a window decides waited until that node ended another epoch. A model's review found it with seed 770240 of `language_harsh`. The search now answers whenever a settler would.

## What remains

A batch is served only as far as all its rows are. So a backlog whose batches also ask about a state over a long window is still scanned for each batch.
