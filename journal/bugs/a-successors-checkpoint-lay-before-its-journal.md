# A successor's checkpoint lay before its journal

Found by the crossed simulator, in seed 76113399, which a model ran. The code is that of 0.3.0.

**How it showed.** Some time after a node had restarted, it called all its states unknown, and instances were `undecided` though the saved events decided them.

**Cause.** A small state is kept from before the epoch that its journal is released to, for explanations. The successor's low watermark was lower than that release, and its state had meanwhile outgrown the heap.
So it wrote a checkpoint with only the values of an epoch that the journal no longer had. Whoever replayed from there met a gap.

**Fix.** A checkpoint begins no earlier than the journal's release, unless it has all later epochs too.

**Test.** `PastOnDiskTest.aSuccessorThatWouldKeepMoreThanTheJournalHasLosesNoState`.
