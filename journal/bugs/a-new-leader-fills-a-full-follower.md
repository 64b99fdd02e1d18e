# A new leader fills the last MiB of a follower's disk

**Found by** the tester atk-last, on real processes at 266467d7. It is open, and c0e0b436 has it too.

**How it showed.** Under a burst of broken verdicts, one follower of a partition had 8 to 12 MiB free, and was rightly sent no entries. The leader was killed. Within 4 s that follower had nothing free, and its replica stopped until room was made. That happened in all three runs. No verdict was lost or repeated.

**Cause.** `Sender.nextAppend` holds entries back only if the follower has said `Room.NONE`. A new leader has not heard yet, and sends entries whose verdicts are ten times as large.

**Left to try.** Send no entries until the follower has told its room. With that one condition, the follower kept its 11 MiB in one run. It costs each new term a round trip, and the other tests were not run with it.

**Test.** `ShortOfDiskTest` (filled-follower) is marked as a known bug. It fills no disk: the follower's replies are made to say that it has no room, and the test sees the entries that it is sent.

**A wrong guess.** The old leader first seemed unable to rejoin beside that replica. Other clusters on the machine could not see the test's mounts, and probably deleted its floors as orphans. With a `/dev/shm` of its own, it rejoined.
