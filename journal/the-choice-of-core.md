# The choice of core

**The old core stays the default.**

## The problem

Ten known issues are limits of the old core, and their tests pass on the new one. The worst is [H65](bugs/h65-open-holds-fill-a-node.md). A cure that needs `--core new` is no cure for those who keep the default, so we meant to make the new core the only one.
A switch cannot be undone, since the old core does not read the new one's checkpoints. So no user may be worse off after it.

## The conditions, at 32e096cd

They replace [the gate](the-gate.md), whose rows on speed and bytes no longer decide.

| condition | holds? | evidence |
| --- | --- | --- |
| Its own bugs are fixed | no | [H120](bugs/h120-one-answer-for-a-busy-past.md) no longer kills a node, but is minutes late. [H121](bugs/h121-one-judgement-stalled-other-rules.md) has a second case |
| It is nowhere worse than the old | no | [H1](bugs/a-long-backlog-was-scanned-again-and-again.md), whose fix broke `AbsenceTest` and was undone; [H5](two-checks-that-the-new-core-is-too-slow-for.md); [no backpressure](bugs/no-backpressure.md) |
| Every check that passes on the old core passes on it, unchanged | no | `SmallHeapTest`, [loaded seeds](bugs/the-new-core-under-load-and-loss.md), the controls of `HostileInputTest`, and the blocks under `ON_OLD_CORE`. The tests that were not ported have not been gone through by their bodies |
| 20,000 fresh seeds hold, and each guard has a test | not shown | Not run since the fixes. Nothing fails without the guard `no-match-twice` |
| Folders and backups of both releases move to it | in part | `StoredClustersTest` takes over the samples, with local journals too. Nobody tried a lost site, or as many instances as the old core holds |
| A fresh attack finds nothing in it | no | [Two searches](searches-since-0-2-0.md) found three wrong answers and a hang. Not all were of rules that the old core accepts |

## The options

- **Switch anyway.** Those with many long deadlines would gain. But under overload the old core slows a ledger, where the new one fills the journals' disks, and after a restart of everything it stays a minute late where the old one catches up. Users could not go back.
- **Mend the new core first.** H1, H5, H120 and the loaded seeds are all a want of speed in its store and its catch-up. One attempt at each has failed, or has shown that.
- **Keep the old core, and mend its worst limits there.** We chose this.

The README marks each core's own issues. [The steps of a switch](the-switch.md) still hold for the day when the conditions do.
