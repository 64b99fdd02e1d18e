# H51: a hub's unsent counts outgrew their share

Found by a tester of the fixes for small heaps, in the heap dump of [H50](h50-candidates-had-no-share.md).

**How it showed.** A hub held 21 MB of matches that it had yet to pass on, where its share was 2.6.

**Cause.** A full room did nothing to counts unless their owner had stopped reading. They waited for their round while the hub read more. Those that a rendezvous found by itself were not even given back then.

**Fix.** Counts that crowd their room leave at once, and the hub or shard reads no further message in that step. While the room is full, a rendezvous forwards an obligation with many fits instead of answering it.
Its own counts are given back like any others if their owner has stopped reading. To give counts back whenever the room is full would not do: an obligation needs the answers of all its members, and might never get them through.

**Test.** `HotKeyAtAHubTest.countsThatFillTheirRoomDoNotWaitForTheirRound`. With the fix of H50 alone its hub grows by 15 MB, and with this one by 3.6.

**Cost.** More and smaller packets while the room is full. The share can still be exceeded by one message, and by what comes in the 0.6 s before an owner counts as not reading. That killed small hubs: see [H53](h53-counts-from-larger-heaps.md).
