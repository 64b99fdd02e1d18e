# X2: every entry of a journal takes heap, and any reader could write entries

**Half of this is fixed.** No token can write entries by asking any more. A journal that cannot be trimmed for days still grows in the heap.

**How it showed.** A reader asked for a node's position 250,000 times, and the journal's replicas ran out of heap, again after each restart.

**Cause.** To prove that it still led, the leader committed an empty entry for each position, refusal and repeated batch. Ratis keeps about 200 bytes of heap for each entry at every replica, and only new epochs trim a journal.

**Fix.** Such an answer now waits until a follower has accepted an append that was sent after the request came (`Confirmations`), and until the batches that it speaks of are committed. It writes nothing.

**Test.** `JournalTest.answersThatSaveNothingWriteNothing`.

**Cost.** None: the round trip is the same, and two writes to disk are saved.

## Still open

Ordinary batches are entries too. While one ledger is silent no journal is trimmed, and at ten batches a second each journal takes about 170 MB of heap more each day.
`JournalHeapTest.entriesThatCannotBeTrimmedYetLeaveTheHeap` shows it, and is expected to fail. No fix has been tried yet. Refusing batches at some number of entries would
let a silent ledger get all others refused, and would stop a rule with a window of days from ever ending. The way to try is to move old entries out of Ratis into sealed
files, as a partition's archive does.
