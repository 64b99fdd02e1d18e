# A surviving copy hid the time that a lost site had watched

Found by a model that tested the operator's tools at 00813cf4.

**How it showed.** A source's journal had two seats in one site, and the third in another. That site was cut off, acknowledged 20 payments, and was lost. After `lose-site` and `replace` there was no gap, and all 20 right refunds were `broken`.

**Cause.** The gap was made to reach the present only if the log had epochs that the journal lacked. With a survivor, and no other node sending, it had none.

**Fix.** An HTTP source ends all time up to the present as a gap whenever a stand-in has recorded the loss. Two seats that were lost and replaced in turn have no stand-in, and leave no gap.

**Tests.** `LostSiteTest.aSourceWithASurvivingCopyEndsTheLostTimeAsAGap`.

## Without `lose-site`

A model that tested that fix replaced the machines at once, so there was no stand-in, and got the same 20 `broken`.

A source's new leader now asks whether both seats of such a site have folders that began empty after its last saved post. If so, it ends the time since as a gap, as after a restore. `LostSiteTest.soDoesOneWhoseSiteIsReplacedWithoutLoseSite` shows it.

We thought of doing that for any two new folders. But [moves under a silent writer](a-new-disk-was-taken-for-a-restore.md) look the same, so it is kept to the one layout in which a single failure takes two seats. `status` names that layout.

In that layout, moving both seats while all writers were silent left a needless gap. So a leader that has saved nothing for a second asks those two whether a folder has begun since, and saves an empty entry if so. That is what any post would have done. `SourceTermTest` shows it.

A model that tested this found that a failover in that layout took 4 s, and not 0.9, since the new leader waited for the dead one's answer. It now looks at its own folder first, and stops at the first denial. `OriginCallsTest` shows it.

## Two ways round that question

A model that tested the operator's tools at b7d53136 got the 20 `broken` twice more, on separate processes.

- **After `move`.** The journal began in three sites, and `move` put a second seat beside the node's own. `Seats` kept the deployment of its process's start until a node was added, so the survivor saw no site with two seats, and asked nobody. The same old sites decided whether a close must be recorded before it is acknowledged. `Seats` now follows every change of the file. `LostSiteTest.soDoesOneWhoseSiteIsReplacedWithoutLoseSite` has the case.
- **One new machine died** after the other had heard from it. Its silence counted as "my folder was kept". Only an answer now denies the loss, so one new folder and one silent seat leave the gap. `OriginCallsTest` shows it.

**Cost.** A failover can leave a needless gap if one seat of such a site is silent for 3 s, and the other's folder has begun since the last saved entry. The empty entry above keeps that to a second or two after a move or a lost disk.
