# A new leader fills the last MiB of a follower's disk

**Found by** a model, on real processes at 266467d7. c0e0b436 has it too. **Fixed.**

**How it showed.** Under a burst of broken verdicts, one follower of a partition had 8 to 12 MiB free, and was rightly sent no entries. The leader was killed. Within 4 s that follower had nothing free, and its replica stopped until room was made. That happened in all three runs. No verdict was lost or repeated.

**Cause.** `Sender.nextAppend` held entries back only if the follower had said `Room.NONE`. A new leader had not heard yet, and sent entries whose verdicts are ten times as large.

**Fix.** A follower is sent no command until it has told its room, in this term and since it was last away. The entry that begins a term holds no command, and goes at once.

| option | outcome |
| --- | --- |
| send nothing until the follower has told its room | The follower kept its 11 MiB in one run. But each new leader would be ready a round trip later |
| tell the room in a refusal or a vote too | not built: it changes a format between processes |
| **hold back only commands** | chosen. A follower that is level answers the term's first entry as before, and that reply has its room |

In the tester's run, repeated once, the follower kept its 11 MiB, and all 102,000 verdicts came once.

**Cost.** A follower that lacks commands when the term begins, or that has been away, gets them one round trip later. That delays a failover only if no follower that answers is level. This is counted from the code, and was not timed.

**Test.** `ShortOfDiskTest.aNewLeaderSendsNoEntriesToAFollowerThatHasNoRoom` failed before. It fills no disk: the follower's replies are made to say that it has no room, and the test sees the entries that it is sent. No test has a follower whose disk filled while it was away.

**A wrong guess.** The old leader first seemed unable to rejoin beside that replica. Other clusters on the machine could not see the test's mounts, and probably deleted its floors as orphans. With a `/dev/shm` of its own, it rejoined.
