# A backup of a local journal that had lost its disk was called whole

Found by a model that tested the operator's tools at 67d68aa7. It is of the same kind as W305.

**How it showed.** A node with `--journal local` lost its disk. The scheduled `backup --keep 1` ran before its ledger had sent anything again, exited with 0, and deleted the only backup that had the events.

**Cause.** A backup asked whether a journal refuses batches. A local one never does after a loss, since its ledger is meant to send everything again.

**Fix.** A local journal is fit for a backup only once its monitor has heard the verdict log, and it has all the epochs that that shows. Until then a backup is partial.

**Test.** `EmptiedJournalTest`.

**Cost.** None. Once the lost epochs are ended as a gap, which an HTTP source does by itself, backups are whole again.
