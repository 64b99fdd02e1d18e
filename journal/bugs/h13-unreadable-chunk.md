# H13: one bad sector made the verdict log unreadable

Found by the review of `79f4c43`.

**How it showed.** A chunk of the leader's archive gave an I/O error when it was read. No read of the log succeeded at any process, though two copies were sound.

**Cause.** Only a wrong checksum or a missing file counted as damage. Any other error ended the repair, and was logged.

**Fix.** A chunk that cannot be read is not intact, and is replaced with another replica's copy.

**Test.** `PartitionTest.aChunkThatCannotBeReadIsFetchedAgain`.

**Cost.** A passing error causes one needless copy of up to 16 MiB.
