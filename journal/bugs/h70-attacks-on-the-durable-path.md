# Attacks on the durable path, on real processes

The store, the shelf and the live path had been tested in the simulator and each by itself. A reader who had written none of them then drove clusters of six or seven processes,
on three shared cores, and compared every verdict with a second evaluator. Each run also had to give all its decidable verdicts before the nodes closed.
Retention was 50 epochs and checkpoints came every 40, so journals were trimmed behind saved rows. No run measured delay.

| what was tried | runs | verdicts | wrong, missing or repeated |
| --- | --- | --- | --- |
| kills, pauses and deleted stores | 1 | 178,558 | 0 |
| rules added, changed, removed and abandoned, with backups, two restores, and empty or old disks | 2 | 320,703 | 0. One run's check forgot that a restore undoes a removal, and took 164 verdicts of that rule for extra |
| `journal: local`, with empty and old disks and stores, a restore, changes of rules, and fingerprints of 4 bits | 2 | 108,060 | 0 |
| random rules of the whole language with long windows, ledgers up to 1,500 epochs apart, and epochs of a minute | 2 | 12,428 | 0 |
| odd and long texts as keys and arguments, once with a restore and an empty disk | 2 | 4,546 | 0 |
| mixed faults and abandonments, after the fixes below | 1 | 181,323 | 0 |
| one node's disk wholly full for 28 s, with replicated journals and with local ones | 2 | 77,710 | 0 |

## What broke

| what | how it showed | the fix |
| --- | --- | --- |
| one event with a text of 1 MiB, and a thousand lasting rules | each row held the whole trigger. At 1,200 MiB of heap each replica died in turn; at 3,000 the disks took 1.1 GB | `SharedValues` keeps it once, and reads it only when needed: 34 MB. Copying stops when a commit is full |
| the same, with the text as an argument | the settler's rows held it, and its replicas died | the same, named by a digest: 37 MB |
| `accept-loss` after all three stores were lost | the journal had dropped the triggers, so the monitor failed at every start. Its peers' verdicts waited too | those instances become `undecided` |
| a hot key: 3,000 stored sums, and a match in every epoch | each answer was applied by itself, so an owner that fell behind stayed behind. None of 2,000 due verdicts came within 40 s of the last epoch | all of a node's news is applied together. They then came within 35 s. In the simulator a backlog of 40 epochs takes under half the work |
| a burst of over 65,536 matches | only a commit, once in 10 epochs, gave the feed its credit back. A later verdict missed five epochs in the simulator, and long epochs capped the rate for good | commit at least each second, and at once after a quarter of the credit |
| handing the lead back with a commit under way | the monitor saw its store close first, and counted a failure, which pages | that is no failure |

For large texts we also weighed a bound in bytes on every scan. It would have changed what each caller takes for the end of a table, and still have sent a gigabyte through the journal.
Leaving such an instance in the heap does not fit, since instances are handed over by epoch and rule.

## A wrong guess

A stored obligation about a state first reads the value at its feed's last epoch, which can be one before what the settler has kept. That gives `unknown`, and looked as if it would last.
It does not: the first kept epoch counts as a reset, so every row is then told its value. A run with a settler that was silent for 960 epochs agreed.

## H70

A report's long text was stored in each instance's row, so the owner and its stand-in died. `LargeReports` now keeps it once, under its digest, and `distinct` compares the digests without reading the text.
The same kind had three more places: events that look-backs read, the credit of a feed, and the size of a batch. The first are shared too, and the others weigh long texts.
`DurablePathTest` shows the sharing. The weights have no test of their own, and the fix was not run on real processes.

## What remains

