# U10: one leader's id could stand for two histories

Found by the review of `79f4c43`.

**How it showed.** It was only read, and `ArchiveTest` now shows it. A cursor named its history by a random id of the leader. Machines that are put back with
their memory keep that leader, so a cursor of the undone verdicts was accepted once the log had grown again, and its subscriber missed verdicts. Likewise
the verdicts of the last 300 ms before a crash have no checksum in the log. A build that read those entries otherwise served other verdicts at the same cursors.

**Cause.** The id said who had logged the verdicts, and nothing about what they were. Drawing it more often would only shorten the window, and a
machine that gets back its memory gets back its clock and its random numbers too.

**Fix.** Each block's id is a digest of the block, its leader's id and the id before it, and is stored with the block. In both cases the cursor is now refused
with 410, so the subscriber knows. Blocks of which a filter leaves nothing are still merged into the next frame.

That still let a misreading build take verdicts back. So a verdict is now served only once a later entry has committed its checksum. The leader writes that entry at once, and a new leader does
so for what its predecessor left. A build that misreads an entry then either stops, or is the first whose verdicts of it anybody sees. The checksum cannot go in the entry itself:
the leader would have to apply an entry before it is committed, and the state machine cannot be rolled back.

A partition that is put back with its memory does not start anew, so it made none of [the checks](w10-a-restored-partition-lost-versions.md) that follow a restore, and its nodes judged by rules
that had been changed since the copy. A hub now makes them again whenever one of its owners proves to be ahead of the log, before it gives that owner a new lease.

A node that restarts is not ahead, since it remembers nothing. So a hub also compares versions before it gives any node a lease (`HeldRequests`), while its other nodes go on.

That left the hub's own rules of `on epoch`, and the nodes that were put back with it. [A horizon](u10-a-restored-partition-judged-by-old-rules.md) now holds those back.

**Tests.** `ArchiveTest.aPositionIsRefusedIfTheSameLeaderHasLoggedOtherVerdictsBeforeIt`, `LastEntryTest`, `PartitionTest.verdictsThatALeaderLeftUnconfirmed...`, `RestoreTest.soDoesOneThatIsPutBackWithItsMemory` and the one after it.

**Cost.** Each verdict is later by one commit of the log: a round trip to a follower, and a sync. The delay in the console leaves that out. The simulator counts it. A busy partition writes up to twice as many entries, 100 a second.
`verdict-log` changed: four more bytes for each block, and a snapshot lists the checksums that are not yet confirmed. Checking a cursor reads a block, and a reader that is behind gets a frame for each block, and not for each 128 KiB.
After any restore, each node that is found to be ahead can hold its partition up for one more comparison.
With several partitions, a node's lease takes a round trip between hubs and a commit longer. A node that starts or fails over has no monitor until partition 0 has a leader, and a node of partition 0 none until all have.
