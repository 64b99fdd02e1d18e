# P39: nobody watched the present while a scout was replaced

Found by a tester of the fix for P27, on real processes.

**How it showed.** A ledger went on 7,000 epochs behind the others. Verdicts that a healthy node proved alone took up to 11 s. Before P27's fix those instances had not been sliced, and took 0.5 s.

**Cause.** A scout is replaced every 128 epochs, so that it learns what the slow node has said. The old one was recalled at once, and the new one had the whole lag to read.

**Fix.** The old one stays until the new one has caught up.

**Test.** `ScoutRenewalTest.whatAHealthyNodeProvesIsOnTimeWhileAScoutIsReplaced`.

**Cost.** Two scouts' slices are in memory meanwhile. The healthy nodes still read the whole lag again for each new scout, which took two thirds of a core in the tester's run.

**If the group overtakes the old scout.** It is recalled only with its successor, or once that has caught up, so it could ask about epochs that journals have dropped. We read that this is harmless, and no test shows it.
Such epochs count as unknown (`Gaps`), so they prove nothing, and a scout that lacks its past drops the instance and leaves it to its group.
