# X2: every entry of a journal takes heap, and any reader could write entries

Found by the review of `79f4c43`.

## Entries that anybody could write

**How it showed.** A reader asked for a node's position 250,000 times, and the journal's replicas ran out of heap, again after each restart.

**Cause.** To prove that it still led, the leader committed an empty entry for each position, refusal and repeated batch. Ratis keeps about 200 bytes of heap for each entry at every replica, and only new epochs trim a journal.

**Fix.** Such an answer now waits until a follower has accepted an append that was sent after the request came (`Confirmations`), and until the batches that it speaks of are committed. It writes nothing.

**Test.** `JournalTest.answersThatSaveNothingWriteNothing`.

**Cost.** None: the round trip is the same, and two writes to disk are saved.

## Ordinary batches while a ledger is silent

**How it showed.** While one ledger is silent no journal is trimmed. At ten batches a second, each replica took about 170 MB more heap a day.

**Cause.** Ratis has its record for each entry, and the journal's own index had another.

**Fix.** Beyond 32,768 entries, a replica links its oldest applied files into `sealed/`, syncs that, and lets Ratis purge them (`SealedLog`, `WholeLog`). Ratis takes the last sealed entry for its snapshot.
The real snapshot stays where it was, so no format or message changes and replicas need not agree on what is sealed. A leader sends sealed entries as it sends any others. A start checks both folders as one log,
and applies the sealed part itself. In the index, old commands share one entry for each MiB, or for each 4,096 of them (`EpochIndex`).

Refusing batches was no way out: a silent ledger would have got all others refused.

**Tests.** `JournalHeapTest.entriesThatCannotBeTrimmedYetLeaveTheHeap` and `EpochIndexTest`. `LongJournalTest` has followers that catch up, a power cut while sealing, damage and trimming.
`RandomFaultsTest -Dunreleased=300` harms sealed files at random. Three replicas in one JVM took between 90 and 130 MiB all the way from 100,000 entries to 900,000, which is a day's worth.

**Cost.** To read an old epoch, a replica first reads the MiB around it. The heap still grows with the disk, by about 300 bytes for each MiB. A start reads the whole journal, as it did before.
