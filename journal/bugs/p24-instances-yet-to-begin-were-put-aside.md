# P24: instances that had yet to begin were put aside for an absent node

Found by a tester of the rules, on real processes.

**How it showed.** While one ledger was silent, `on epoch expect once[100,105] beat at all` got no verdicts for the last 100 epochs of every block, though the other node proved them. They came when the ledger did.
A hub that caught up after a restart could do the same to any rule of `on epoch`.

**Cause.** A group leaves memory when all that it still awaits is from nodes that are far behind. A hub asks ahead, so that could be so before all the group's instances were declared. Declaring one wakes its group, which does nothing to a group that has left.

**Fix.** Such a group stays until its last instance is declared. A rule of `on start` that is added meanwhile had the same fault.

**Tests.** `GlobalRulesAndAbsenceTest`.

**Cost.** During an absence, each rule's present block stays in memory, as it does when all are healthy.
