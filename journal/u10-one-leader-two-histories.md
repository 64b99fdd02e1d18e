# U10: one leader's id could stand for two histories

**How it showed.** It was only read, and `ArchiveTest` now shows it. A cursor named its history by a random id of the leader. Machines that are put back with
their memory keep that leader, so a cursor of the undone verdicts was accepted once the log had grown again, and its subscriber missed verdicts. Likewise
the verdicts of the last 300 ms before a crash have no checksum in the log. A build that read those entries otherwise served other verdicts at the same cursors.

**Cause.** The id said who had logged the verdicts, and nothing about what they were. Drawing it more often would only shorten the window, and a
machine that gets back its memory gets back its clock and its random numbers too.

**Fix.** Each block's id is a digest of the block, its leader's id and the id before it, and is stored with the block. In both cases the cursor is now refused
with 410, so the subscriber knows. Blocks of which a filter leaves nothing are still merged into the next frame.

**What is left.** A build that misreads the last 300 ms, without a new version of the format, still does not stop: it logs what it makes of them, and only the
cursors tell. `LastEntryTest` shows that, and is expected to fail. To prevent that, no verdict could be served until a second commit had brought its checksum. Nor is a restore with memory a way to restore
that the docs offer: the hub does not start anew, so it makes none of [its checks](w10-a-restored-partition-lost-versions.md).

**Test.** `ArchiveTest.aPositionIsRefusedIfTheSameLeaderHasLoggedOtherVerdictsBeforeIt`.

**Cost.** `verdict-log` changed: four more bytes for each block. Checking a cursor reads a block, and a reader that is behind gets a frame for each block, and not for each 128 KiB.
