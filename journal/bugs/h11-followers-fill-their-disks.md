# H11: followers filled their disks to the last byte

Found by the review of `79f4c43`.

**How it showed.** Two followers had small disks. The leader acknowledged events until both were full. They stopped and could not start, so no epoch could be ended, and nothing could be trimmed.

**Cause.** Only the leader's disk was compared with `min_free_disk_mib`.

**Fix.** A follower that is short of room says so in its reply to an append. The leader takes events only while it and a follower that answers both have their reserve, so a majority always has room to end epochs and to trim. A single follower that is short is written to until 16 MiB are left. Then it is sent no entries, stays up, and catches up when there is room or when a snapshot replaces its log.

**Test.** `JournalTest.aLeaderWhoseFollowersAreNearlyFullRefusesEventsButEndsEpochs`. The test before it had two of three replicas short of room and expected events to be taken, which is this bug. It now has one.

**Cost.** Events are refused sooner: when two disks are nearly full, or one is and another replica is away. The format `replication` is now 2.
