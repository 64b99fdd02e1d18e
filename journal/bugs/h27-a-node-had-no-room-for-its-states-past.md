# H27: a node had no room for the past of its states

Found by a tester who ran the fault check.

**How it showed.** `./faultcheck/run --scenario suite --only busy-restart --seed 93286`, at 3b39bf1. The busy node turns 600 keys on in each epoch, and off 200 epochs later.
Its leader was killed five times. From 11 s after the last hand-back, its ledger got 429: its keys "with their past" took 76 to 104 MiB, where 76 are allowed.
In the next 125 s only 222 epochs were taken, and none in the last 70 s. Nothing was lost, and no verdict was wrong.

**Cause.** The checkpoints in that run's journal show three things.

| checkpoint after epoch | keys on | past held from | keys and past | snapshot |
| --- | --- | --- | --- | --- |
| 678 | 122,000 | 356 | 57 MiB | 1 MiB |
| 822 | 126,000 | 660 | 47 MiB | 1 MiB |
| 1,044 | 129,000 | 806 | 58 MiB | 25 MiB |

1. The past was cut only at a checkpoint. Those are rare when they are large, and each new leader begins to count afresh. So the first refusal came with the past of 467 epochs, and lasted until a checkpoint came by the clock.
2. The cut spared the last 160 epochs, and more while an owner was behind. Only the node's own later epochs could free those, and they were refused.
3. The snapshot from which older epochs are replayed was a second copy of 120,000 keys, at the full price. With it, even what a cut left was over the limit.

In virtual time it needed no failover: a node of 16 MiB with 100 keys on, and other ones in each epoch, was refused for good at epoch 516.

**Fix.**
- Ingest counts only the keys that are set now, against a fixed room. That room used to shrink as open instances grew, which may wait for the same epochs. Now they give way.
- After each epoch, `Settler.fitStatesInto` leaves to the journal whatever past does not fit, however recent it is.
- `StateSnapshot` keeps values and no changes, at 64 bytes a key. Each key that is set reserves that much, so the snapshot always has room.

**Tests.** The four cases of `PastOfStatesTest` failed before the fix. `StateSnapshotTest` holds the snapshot to what `States` make of the same epochs.
The run above then held with the same seed, and had no 429.

**Cost.** A key needs 300 bytes of room where it needed 216: at 3 GiB with replicas, a node takes 1.07 million keys and not 1.49. Without replicas, it now has 20% of the heap even when open instances are full.
A question about a past that did not fit waits for a replay of the journal from the low watermark. No format changed.
A successor reads the snapshot at the full price for a moment, before it holds any instances or obligations.
A rule that always looks back further than what fits has one replay follow another. With a look-back of 300 epochs and room for a few, that was 150 times the work of taking the epochs, and it grew while a ledger was silent.
That ended when [the past moved to the disk](../one-index-of-the-past.md), as `PastOfStatesTest.aRuleThatAlwaysLooksBeyondThePastThatFitsDoesNotMultiplyTheWork` shows.

**A replay brought the past back.** It kept every change of the keys that were asked about, and nobody counted that. With 1,000 keys that changed in each epoch and a look-back of 2,500, a monitor with a heap of 16 MiB weighed 30.
Before the fix above, its ledger would have been refused instead. Now a `Replay` that outgrows a quarter of the room for keys leaves half its keys to a later one.
A watch that must wait for room to send its matches does so before its replay, so finished replays do not pile up either. The same monitor then weighed at most 4.4 MiB, and its verdicts came as fast in virtual time.
`PastOfStatesTest.aReplayDoesNotBringBackAllThePastThatDidNotFit` failed before that. The cost is one more reading of the journal for each part of the keys.

**A snapshot at the end of a journal.** The simulator was run with settlers that left all but their last epoch or two to the journal. No verdict was wrong, but in seed 1131 of `rendezvous` a monitor read beyond its journal, and failed.
The journal had been trimmed to its very end, which takes a retention of 0, and a successor had kept the snapshot because it had not yet heard the low watermark. A checkpoint now also drops a snapshot that the journal's trimming has made needless.
`SettlerCheckpointTest.aSnapshotAtTheEndOfAJournalIsNotMovedBeyondIt` failed before that.
