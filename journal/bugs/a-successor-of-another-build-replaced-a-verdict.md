# A successor of another build could replace a verdict that was read

Known as one-commit. The model that [saved the second commit](../losing-a-site.md#one-commit) found it by reading.

**How it showed.** In a test, a leader served a verdict whose checksum only its own disk had, while a follower ran another build. Had that taken over and read the entry otherwise, nothing would have stopped it.

**Cause.** The argument for serving early assumed that another build comes with a restart afterwards. In a rolling upgrade it is there already.

| option | why or why not |
| --- | --- |
| always wait for the second commit | it had taken the longest wait across sites from 0.48 s to 0.69, which breaks G1 with no fault |
| **wait for it unless both other seats are known to run the same code** | chosen. Replicas tell each other a checksum of their classes whenever they ask for a standing, as each does at its gate |

**Test.** `TooManyFaultsTest.aLeaderServesWhatOnlyItsOwnDiskConfirmsUnlessAnotherBuildCouldSucceedIt`.

**Cost.** Verdicts take one more commit during a rolling upgrade, and at a leader that has not heard an absent seat since it started, until that is given up.

**What is left** is a known issue, and rests on [an assumption](../what-storage-must-assume.md#a-release-that-misreads-the-log). The checksum can be lost before it is committed: the leader's disk goes with it, or its successor dies too before it has written its own. If a seat is upgraded before any leader has committed again, and misreads just that entry, it serves another verdict.
`LastEntryTest.aServedVerdictStandsThoughOnlyTheLeadersDiskHadTheChecksum` is marked for that. Only the first option closes it.
