# U9: a snapshot lists every chunk, and some buffers have no share (open)

**How it shows.** A partition's snapshot names each chunk of its archive, in some twenty bytes. A chunk is sealed with every snapshot, so after 2 MiB of log or 16 MiB of verdicts at the latest.
With no retention the list grows for ever: by 20 MB for a million chunks, which are written again with each snapshot and take two or three times that in the heap. The storage layer's buffers
have no share of the heap either. A journal's are bounded, though: with 900,000 tiny entries, each replica
held a steady 30 to 45 MiB, and up to 100 MiB just after a restart.

**What was tried.** No fix. The list could move to a file that is only appended to, with its length and checksum in the snapshot. That changes what a follower fetches and what a damaged disk can lose.
It would leave the list in the heap,
which only pages of it that are read on demand would not. Until then, retention of verdicts bounds the list.

**Test.** `SnapshotTest.aSnapshotDoesNotGrowWithTheArchive` is expected to fail.
