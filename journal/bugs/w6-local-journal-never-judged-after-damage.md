# W6: after one flipped bit, a local journal acknowledged batches and never judged them

Found by the review of `79f4c43`.

**How it showed.** With `journal: local`, one bit was flipped in the oldest log file of a trimmed journal. The ledger sent everything again, and the monitor failed at every start.

**Cause.** A snapshot held the checkpoint only if the log no longer did. Damage early in the log took all checkpoints away, and the monitor began at epoch 0, which was trimmed.
The damaged entry was itself trimmed, so the 6,000 sound epochs after it need not have been dropped at all.

**Fix.**
- A snapshot always holds the newest checkpoint. An older one in the log does not displace it, since it may need trimmed epochs.
- Unless the log bears that checkpoint out, the settler winds it back to the first epoch that is kept, and reads on from there. Taking it as it is would be wrong:
  it may have sealed epochs that the ledger now declares a gap.
- `Salvage` looks past damage in trimmed entries for the first one that still counts.

The winding back was then lost once: the view of the journal that renumbers added event types did not pass on whether the checkpoint may be ahead, and the default said no.
On real processes, a ledger that declared 40 of the lost epochs a gap then had 200 verdicts `met` that the gap leaves `undecided`. A test now holds every view to every method.

If the states' past had outgrown memory, the settler goes back only as far as its older snapshot. Nobody asks about the epochs before that, and it keeps what their acknowledged events said.

**Tests.** `JournalTest.aLoneReplicaLosesNothingToDamageInEntriesThatItHasTrimmed` and `aLoneReplicaKeepsTheCheckpointThatLetItTrimWhateverItLoses`; `SettlerCheckpointTest`.

**Cost.** The checkpoint is written once more at each trim, every 1,500 epochs by default. No format changes.
