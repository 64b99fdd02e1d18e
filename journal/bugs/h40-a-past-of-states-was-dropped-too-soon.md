# H40: a fresh copy of the log could not be restored once a node's states changed much

Found by a tester of the operator's tools, on real processes.

**How it showed.** A bank turned 200 keys on and 200 off in each epoch. The log was put back by 1,000 epochs, with a retention of 6,000. Every owner that read the bank
stopped for good, saying that the journals no longer had those epochs. They had them all.

**Cause.** Once the past of states does not fit in memory, only a snapshot is kept, and the journal is replayed from there. The snapshot followed the low watermark.
Nothing asks about earlier epochs, except after a restore, so the usable age of a copy fell from the retention to about one checkpoint.

**Fix.** The snapshot stays behind the journal's retention too (`OldStates.firstWanted`).

**Test.** `RestoreTest.aPastOfStatesThatDidNotFitIsKeptForAsLongAsTheJournalIs`.

**Cost.** A replay begins at the start of the retention, and not at the low watermark. With the default settings and no look-back, it reads over ten times as many epochs. That makes later the verdicts
which wait for one: those that look back further than the past that fits ([P8](p8-five-epochs.md)), and those of old instances after a failover. It was not measured on real processes. A lower
`journal_retention_epochs` shortens it. Such a node now always has a snapshot, also in its checkpoints. The room for that was reserved already. No format changed.
