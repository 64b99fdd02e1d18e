# W6: after one flipped bit, a local journal acknowledged batches and never judged them

**How it showed.** With `journal: local`, one bit was flipped in the oldest log file of a trimmed journal. The ledger sent everything again, and the monitor failed at every start.

**Cause.** A snapshot held the checkpoint only if the log no longer did. Damage early in the log took all checkpoints away, and the monitor began at epoch 0, which was trimmed.
The damaged entry was itself trimmed, so the 6,000 sound epochs after it need not have been dropped at all.

**Fix.**
- A snapshot always holds the newest checkpoint. An older one in the log does not displace it, since it may need trimmed epochs.
- Unless the log bears that checkpoint out, the settler winds it back to the first epoch that is kept, and reads on from there. Taking it as it is would be wrong:
  it may have sealed epochs that the ledger now declares a gap.
- `Salvage` looks past damage in trimmed entries for the first one that still counts.

**Tests.** `JournalTest.aLoneReplicaLosesNothingToDamageInEntriesThatItHasTrimmed` and `aLoneReplicaKeepsTheCheckpointThatLetItTrimWhateverItLoses`; `SettlerCheckpointTest`.

**Cost.** The checkpoint is written once more at each trim, every 1,500 epochs by default. No format changes.
