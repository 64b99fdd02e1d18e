# P6: one dead replica and the restart of a second halt their group

**Still open.** With one replica of a group dead, restarting a second halts the group. `status` and the 503 say who is missing. A way round: [start, replace or give up on](../mechanisms/storage.md#the-gate) the dead one.

Found by the review of `79f4c43`.

**Open, by choice: safety comes before availability.**

**How it shows.** With one of three replicas dead, a second that restarts waits at [the gate](../mechanisms/storage.md#the-gate), and the group takes nothing until an operator acts.

**Why it stays.** Suppose that A and B saved an entry which C lacks, A died, and B came back with an older disk. Neither B nor C can tell that from a history in which the entry was never written. If they went on, an acknowledged event would be lost. `RecoveryBarrierTest.withoutTheGateItIsLost` shows exactly that. So while a disk may be rolled back unseen, B must in general hear from A, or from an operator.

**Tried again, with the control log.** It is an authority outside each group, but it hears how far a group is only once a second. `gate.pml` lets it vouch for B's disk by that count, and finds the loss in 32 states:
the entries since are the ones at stake. To tell it of each commit first would put a second commit, between sites, before every acknowledgement.

One design would work, and is not built. The leader logs at the control log that A is out, and from then on commits only with both B and C, so B need hear only C. But A's return must then be kept from counting until that is
logged too, inside Ratis's own counting. And the control log shares its processes with partition 0, so it would be halted by the same two faults. What the control log does settle is a lost site: `lose-site` opens the gate for good.

**What was done.** `status` and a ledger's 503, at either replica that runs, name the one that waits, the absent one and the ways out. To know that, a replica with no leader asks both others where they stand, five times a second.

**Tests.** `RecoveryBarrierTest.withOneDeadARestartOfASecondDoesNotHaltTheGroup` is expected to fail. `HaltedGroupTest` checks what is said.
