# P6: one dead replica and the restart of a second halt their group

**Fixed for restarts of a process, by [a floor in the machine's memory](../a-floor-in-memory.md), and for a reboot once the first has been away for 80 s. Open for a reboot before that, and for two at once.** `status` and the 503 then say who is missing. A way round: [start, replace or give up on](../mechanisms/storage.md#the-gate) the dead one.

Found by the review of `79f4c43`.

**How it shows.** With one of three replicas dead, a second that restarts waits at [the gate](../mechanisms/storage.md#the-gate), and the group takes nothing until an operator acts.

**Cause.** Suppose that A and B saved an entry which C lacks, A died, and B came back with an older disk. Neither B nor C can tell that from a history in which the entry was never written. If they went on, an acknowledged event would be lost. `RecoveryBarrierTest.withoutTheGateItIsLost` shows exactly that. So while a disk may be rolled back unseen, B must in general hear from A, or from an operator.

**Tried again, with the control log.** It is an authority outside each group, but it hears how far a group is only once a second. `gate.pml` lets it vouch for B's disk by that count, and finds the loss in 32 states:
the entries since are the ones at stake. To tell it of each commit first would put a second commit, between sites, before every acknowledgement.

A second design was not built: the leader logs at the control log that A is out. But the control log shares its processes with partition 0, so the same two faults would halt it. What the control log does settle is a lost site: `lose-site` opens the gate for good.

**The first fix,** which now serves reboots and waits a minute where floors are kept. The witness is the third replica. After ten seconds without A, B stops exchanging entries and votes with it, and **pledges** that to C, with its term and last entry. All that B has ever done with A lies under that floor, and all that it has done since, C knows. So after a restart the pledge stands for A's answer, whatever B's disk. C pledges to B alike.
When A answers again, B takes up with it only after C has dropped the pledge. The ban is in the transport, so Ratis counts as ever, and nothing is stored. `pledge.pml` checks this with delayed messages and restarts, and fails without any one of its four precautions.

A model that tested the fix found that pledges took 21 s, and not the 15 that we first promised, if the absent machine drops its packets: each look waits out a call. The absence now counts from the first call, a stale ticket costs no round, and the manual says 30 s.

**Cost.** If A is cut off or paused for over ten seconds, and C dies before A is back, A and B used to go on. They now wait for C or an operator, since C may be alive and hold the pledge. That too is two faults at once, and we expect it far less often than a restart. Version 5 of the replication protocol.

A pause of only 8 s did it once, under 8,000 sales a second on full cores. The leader pledged 4.7 s after A had woken, since it had still had no answer, and C was killed before it could release the pledge. A and B were still waiting 70 s later.
A had been asked only for its standing, which queues behind its backlog. Its absence now ends with its first [pulse](../leaders-under-overload.md), which does not, and a pledge is released then too. Only the timing has changed, and not the steps that `pledge.pml` checks.
One that gives pulses and no standing, as with a hung disk, is absent from then on. What is left is a pause of over ten seconds, with C dying before A's return or within about half a second of it.

**What was done.** `status` and a ledger's 503, at either replica that runs, name the one that waits, the absent one and the ways out. To know that, a replica with no leader asks both others where they stand, five times a second.

**Tests.** `RestartBesideADeadOneTest` and `FloorFilesTest` have the floor. `RecoveryBarrierTest.withOneDeadARebootOfASecondDoesNotHaltTheGroup` is expected to fail. `LongAbsenceTest` has pledges and their cost. `HaltedGroupTest` checks what is said.
