# A successor of another build could replace a verdict that was read

Known as one-commit. The model that [saved the second commit](../losing-a-site.md#one-commit) found it by reading.

**How it showed.** In a test, a leader served a verdict whose checksum only its own disk had, while a follower ran another build. Had that taken over and read the entry otherwise, nothing would have stopped it.

**Cause.** The argument for serving early assumed that another build comes with a restart afterwards. In a rolling upgrade it is there already.

| option | why or why not |
| --- | --- |
| always wait for the second commit | it had taken the longest wait across sites from 0.48 s to 0.69, which breaks G1 with no fault |
| wait for it unless both other seats are known to run the same code | chosen at first. Replicas told each other a checksum of their classes whenever they asked for a standing, as each does at its gate |

## The second commit came back

That left one case. The checksum could be lost before it was committed, with the leader's disk. If a seat was then upgraded before any leader had committed again, and misread just that entry, it served another verdict.

| option | why or why not |
| --- | --- |
| a new build refuses a tail that no checksum of the old build covers | nearly every cluster that is killed under load has such a tail, and it must open |
| the same, unless the leader's disk is still there | a disk that went back by one entry looks like one that never got it |
| rely on the 16 bits of check that the owner puts into each record | they do stop most misreadings. But they leave out the evidence, and a record that fails them is dropped, and judged again |
| the leader applies an entry before its commit, and sends the checksum with it | no delay, but a leader that is deposed must rebuild its state, and a small command can write gigabytes |
| a follower applies an entry as soon as it has synced it, since two disks then have it, and saves its own checksum | no delay. It needs a commit index that Ratis does not give, and a file that the barrier must read. Nor does the third seat learn of that file |
| **always wait for the second commit** | chosen, and the only one that was built. A fault may cost time, but not an answer. It deleted `PeerBuilds`, and the polling of the leader's syncs |

**Test.** `TooManyFaultsTest.aLeaderServesNothingThatOnlyItsOwnDiskConfirms`. Two tests went with the early serving: one demanded it, and the marked one began with it.

**Cost.** Each verdict waits one more round trip to the nearest other replica of its partition. That takes up the margin of G1, so [appends were pipelined](../pipelining-appends.md) afterwards.
These are single runs of `site-calm --sites 3 --apart 40 --nodes 6 --journal local --rate 100 --calm 20 --lean --crowded --seed 5150`, on four cores of a busy machine. The second build has some other changes too.

| build | median delay | longest wait once warm |
| --- | --- | --- |
| `dacec842` | 274 ms | 0.47 s |
| with the second commit | 327 ms | 0.51 s |

An earlier run of the second, without `--crowded`, kept the cores 93 to 100% busy, and gave 449 ms and 0.92 s.
