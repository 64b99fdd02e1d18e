# W43: a folder that mixed two copies lost data in silence

Found by a tester of the fix for W42, and then by a tester of its first fix, on real processes.

**How it showed.** A copy was laid over data folders that had not been emptied, and some replicas never started. The first fix took the open file of two twins for the copy's, and set the other aside.
A newer copy, or a backup that was refreshed in place, then came back as the older state. An older one overwrote a chunk that the later snapshot named, and 16,000 verdicts could not be read again.

**Cause.** Files are renamed as they are closed, so such a folder holds parts of both copies. Nothing in it says which is wanted.

**Fix.** A log with two files that begin alike, or with an open file before another, is refused. The process changes nothing, says to empty the folder and put back one whole copy, and exits.
A third tester got a sound folder refused: after a failed cut, Ratis begins another file beside the open one. It never gets an entry, so open files without entries are deleted first.

**Test.** `SalvageTest.aFolderThatMixesTwoCopiesIsRefusedAndLeftAsItIs` and the one after it.

**Cost.** Such a folder used to start, as one state or the other, and now needs the operator.

**Files that happen to follow on** went unnoticed, since terms and indexes come again once a copy is put back. Ratis stores a client's id with every entry. Each leader now makes its id of a random number and its predecessor's,
and a start refuses a log in which that chain breaks (`LeaderChain`). `TooManyFaultsTest.aFolderWithAFileOfAnotherHistoryIsRefused` failed before.

The first version refused sound folders in 4 of 8 runs of `ReplicatedStateStoreTest`: followers were not sent the id, and stored a constant. It now travels, at 17 bytes an entry, and 12 runs of 12 passed. No stored format changes.

**A snapshot of another history** went unnoticed too. It now ends with the leader of its last entry, and the chain goes on from that. Two more things were needed.

- Two histories share the leader at which they part, so a snapshot that names it passed for the predecessor of the other history's leader. A leader may now change only just after the entry with which Ratis begins a term.
- A follower may have nothing but the snapshot. So the chain is also checked as entries are applied.

Raising the snapshot's version was the obvious way, and wrong: the archive's lists carry the same header, and replicas compare those by checksum. So the leader is a trailer with a format of its own.
`TooManyFaultsTest.soIsOneWithTheSnapshotOfAnother` was marked as failing, and the test after it has the follower. Files that an earlier release wrote name no leader, and are covered once the next snapshot is saved. A snapshot that no entry follows is simply that other copy.
