# P46: a hub that took over while all ledgers were idle found no lagging nodes

Found by a reader of the fix for [P27](p27-instances-that-waited-for-an-absent-node-kept-the-room.md), and then shown in virtual time.

**How it showed.** One ledger had been silent for long, and the blocks of 30 rules that waited for it filled a small hub. The hub restarted, and the other ledger sent no more. Instances that it had already broken got no verdict.

**Cause.** A hub looked for lagging nodes only as epochs ended. Its successor knew of none, so the blocks that waited for the silent ledger kept the room and never went to the end of the queue.

**Fix.** A hub also looks when it has not done so for 2 s.

**Test.** `MatchesDuringAnAbsenceTest.soTheyDoAtAHubThatRestartsWhileAllLedgersAreIdle`. A node that restarted in the same way gave its verdicts without the fix, so nodes are as they were.

**Cost.** None while epochs end. An idle hub visits its overdue obligations every 2 s.
