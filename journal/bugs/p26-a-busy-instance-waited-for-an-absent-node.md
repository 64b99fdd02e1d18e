# P26: an instance with many matches waited for an absent node that it did not need

Found by a tester of the rules, on real processes.

**How it showed.** While one ledger was silent, an account had 120,000 small payments at another node, and then one over its limit. The instance was not broken until the silent ledger came back. With 80,000 it was broken at once.
Instances of `on epoch` and `on start` waited in the same way.

**Cause.** To bound the heap, a group with over 100,000 matches of epochs that a lagging node lacked was put aside until that node moved. Its obligations at the healthy nodes were cancelled too.

**Fix.** That mechanism is gone. Such a group stays, and is bounded as any other is: its settlers apply its tests once the fields do not fit, and it is judged in slices, with a scout, once the counts do not.
Many groups that each fit could still fill the room between them, as they could before if each had under 100,000 matches. That is [P27](p27-instances-that-waited-for-an-absent-node-kept-the-room.md).

**Tests.** In `MatchesDuringAnAbsenceTest`, `theInstancesOfABusyKeyAreBrokenByAHealthyNode` with the large heap and both cases of `soAreThoseThatNoEventTriggers` failed before. The first also weighs the owner with a heap of 4 MiB.

**Cost.** During an absence such groups keep their matches, up to half of a node's share for instances, and read them all in each turn. That is done in the queue for costly instances. No format changed.
