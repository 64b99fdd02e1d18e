# H38: after damage, a trimmed local journal refused its ledger for ever

Found by a tester of storage, on real processes.

**How it showed.** With `journal: local`, the oldest log file of a trimmed journal was lost. The node gave a position in the middle of an epoch, and then answered every batch with 503, "epoch N is purged":
the resend, a gap and a close, also after a restart.

**Cause.** A journal is trimmed after a command, which may end in the middle of an epoch. If all later commands are lost, that trimmed epoch is the open one. Each append read it, to measure it against the limits or to compare with it.

**Fix.** An open epoch that is no longer kept is not read. It was released, so no monitor needs it, and it counts as empty against the limits. A batch that repeats a part of it is refused as too old, with the position, like any other that cannot be compared.
A tester of this fix found that `feed` then stopped at a batch which held the whole epoch. It now cuts a batch at the node's position.
To trim only at the ends of epochs would not do, since a ledger may never end a request there.

**Tests.** `JournalTest.aLoneReplicaGoesOnFromTheMiddleOfAnEpochThatItHasTrimmed`, `IngestQuotaTest` and `FeedTest.aBatchThatBeginsInATrimmedEpochIsSentFromTheNodesPosition`.

**Cost.** None.
