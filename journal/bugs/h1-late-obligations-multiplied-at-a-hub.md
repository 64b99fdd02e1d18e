# H1: late obligations multiplied at a hub

**Still open.** After a restart of everything, verdicts of new epochs wait while the open instances are asked about again. On cores that are full that takes long: 76 s for 27 processes on four cores with 1.7 million open instances. The new core [once failed the fault check](../fault-runs-before-the-last-check.md) by such a backlog too. That seed held in one run at `6f66ebc8`, with 14 processes on four cores and a longest wait of 3.1 s after the restart. A way round: more cores.

Found by the review of `79f4c43`.

**How it showed.** After a restart of everything, each hub's leader ran out of heap, and then its successor. After the log had been away for 60 s, hubs
that were usually 27% busy took 450 s to catch up.

**Cause.** There were two multiplications.

- An obligation older than a rendezvous's feeds was copied for every member of its group, with no bound.
- An owner split each obligation about a group whenever some members lagged, as nodes do that start at different times. The parts stayed apart for the
  rest of their window. With the first cause gone, a hub still held 2.7 obligations for each instance, and refused ingest.

**Fix.**

- The members feed the old epochs from their journals, once for all obligations, and an obligation is forwarded only to a member that fits.
  [internals.md](../mechanisms/default-core.md#obligations-that-are-older-than-the-feeds) has the protocol.
- Copies that cannot be avoided wait until the hub has room. While a hub is full, an owner asks about more of the past only once nothing of its own is deferred.
- The first lagging members to come back wait up to 3 s for the others. One obligation then replaces the parts, if its window has more than 160 epochs to go.

Bounding the copies alone, gating the owners' catch-up alone and stopping the owners had each been tried, and had failed: they limit memory, and leave the work.

**Two delays that the fix brought,** both found by reading it, and both mended. `LateObligationTest` shows them.

- An obligation that had come late stayed marked for its whole window. A match long afterwards, with every node healthy, made the member search its journal from the window's
  start before it answered. Once its past has been ruled out, such an obligation is now forwarded like any other.
- A copy that had waited for room deferred its obligation until the node answered, even a dead one. That kept back the other members' silence, and enough of them would stop an owner's
  catching up on all rules. After about 4 s of silence the hub now gives those obligations back, and holds that node's watermark instead. Each is then copied once more.

**Tests.** `HubRecoveryTest` has an absence and a restart, each with an event and a state, nodes that come back one by one, and a group with no rendezvous.
`RendezvousTest.lateObligationsAreAnsweredAsExactly` checks every match and watermark of late obligations under random faults, and `soTheyAreWhileMembersAreAway` under faults that last for seconds.

**Cost.** `monitor-packets` changed: a feed may have a last epoch. A hub gives 2% of its heap to old keys, taken from the share of its rendezvous. A late obligation waits for the slowest member's
pass, or 4 s for a silent one, before silence counts for it. Its matches do not wait. With no fault nothing changes but one flag in each subscription.
An instance that waits for several absent nodes may be 3 s later if only some come back.

**A state's past that has outgrown its share** is left to `OldStates`. The members could not feed its keys, so each was asked about every late obligation. Now they feed the keys of the snapshot, and then
that of each event in the journal which turns one on or off. That is more than were set, which only costs a few copies. `HubRecoveryTest.soDoesAnAbsenceWhileAStateOutgrowsItsShareOfTheHeap` had eight times
as many copies as instances without this, and `OldStateFeedTest` checks the keys. Such a feed now says in `monitor-packets` how far it has come.

**What is left.** An index with no rendezvous costs the group's size for each obligation too, but it does so without a fault as well. Each wave of returning members makes an owner ask its long obligations once more.

On `random` with seed 9125, 20 nodes and 20,000 events a second, an absence of all hubs for 55 s still makes owners ask about twice as much as usual, since they take
every node for lagging and split their groups. With 23 real processes on four cores, which were behind even before the pause, no process ended and the hubs' live heaps
were under 100 MiB, but the cluster had not caught up after 110 s. In the simulator, at 3,000 events a second and a load of about 15%, it was on time again after 11 s.
At the full 20,000, with 500 rules and a core for each monitor, the simulator is on time again 14.5 s after the hubs return, with every verdict right. That has not been repeated on real processes.
To take nodes for lagging meanwhile was kept: otherwise all that the owners asked during the absence would wait in their sessions, and reach the hubs at once.

**With heaps of 3 GiB,** checked from outside at `14f708a`: 24 nodes with local journals, 18,500 events a second that each ask the whole group, and 1.7 million open instances, as 27 processes on four cores.
The hubs' live heaps were 263 MiB. Everything was then killed and started again. No process ended or logged an error, but the broken verdicts that were watched stood still for over 90 s,
and were on time again only after 125 s. Meanwhile, with every process up, the slowest ledger had little saved for some 40 s.

**Leaders that were deposed for being slow.** In that run the hubs were started seven times, and each start made every owner ask again. Some starts were [hand-backs](p8-five-epochs.md). The others came from
[a leader that was slow to apply an entry](h29-a-slow-leader-deposed-itself.md), which `Stall` now keeps.
The ledger that had little saved was 600 epochs ahead of its monitor, where ingest waits.

| the same run, once each | starts of the two hubs | on time again after | the slowest ledger was behind by |
| --- | --- | --- | --- |
| before | 6 | 118 s | 23 s |
| with the hand-backs mended | 4 | 108 s | 13 s |
| and with `Stall` | 2 | 76 s | 2 s |

The last column leaves out the first 40 s, in which the processes start.

**Still open.** The rest is want of processor time. The 900 epochs before the restart took about 200 s of it. Starting 27 processes and working through those epochs and 790 more took about 280 s, of the 305 that four cores had.
In the simulator a hub does 1.1 to 1.3 times the work of being asked everything once. A hub now [routes new batches first](../a-slow-peer-is-not-absent.md#the-causes), so they are at most 8 epochs late meanwhile, and not 56. `HubRecoveryTest.onBusyCoresNewEpochsAreOnTimeFiveSecondsAfterARestartOfEverything` allows 5, and may fail. A successor now asks its routers again [through a window](../a-window-for-searches.md). The runs on real processes have not been repeated.
