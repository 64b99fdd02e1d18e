# P27: instances that waited for an absent node kept the room of those that did not

Found by a review of the fix of [P26](p26-a-busy-instance-waited-for-an-absent-node.md), and then shown in virtual time.

**How it showed.** With a small heap and one silent ledger, a rule that did not read that ledger stopped getting verdicts. At a node, 40 instances with a long count had filled the room, and new ones were not opened. At a hub, the blocks of 30 rules had.

**Cause.** When room is short the oldest instances go first, since they will end and free it. Those that wait for an absent node do not end, and their matches keep growing. Each was too small to be sliced.

**Fix.** An event's instances that wait for a lagging node are sliced once matches take half the share. At a hub, where a slice may be no smaller than a block, such a group goes to the end of the queue once it has been judged by all that the other nodes have.
It still gets turns, so what those prove later is found. It regains its place when the node is back: a first version did not do that, and left decidable instances behind blocks that waited for future epochs.

**Tests.** In `MatchesDuringAnAbsenceTest`, `instancesThatWaitForTheNodeLeaveRoomForNewOnes`, `blocksThatWaitForTheNodeLeaveOtherRulesTheirTurns` and `soTheyDoWhileEpochsGoByAndTheNodeIsSlow` failed before.

**Cost.** Only where room is short while a node lags. More instances are then sliced, so their verdicts are some 16 epochs late and their evidence lists no matches. A hub's blocks that do not fit keep taking turns, two a second, and each turn has the other nodes
read its window again. An obligation with under 2,048 counts for each reader is still never sliced, so very many of those can fill a node's room ([P47](p47-many-small-instances-that-wait-fill-a-node.md)). No format changed.

**Checked again.** With every held obligation made to start slices, and a hub's room cut to 3,000 bytes while a node lagged, 560 seeds of `faulty`, `skewed` and `changing` found no verdict wrong, missing or doubled.
