# P8: a ledger that leaps during a change of rules makes its node's verdicts late

Found in the simulator.

**How it shows.** In seed 700400362 of `changing_healthy`, a verdict took 552 ms with no fault. With 40 ms on every link, verdicts take up to 750 ms. None is wrong or lost.
It takes a ledger that seals over five seconds' worth of epochs at once, in the few tenths of a second that a change of rules takes.

**Cause.** The node starts those epochs under the old version, and then hears that the new one begins among them. So it loses its lease, recovers, and asks again for all that was open.

**Why it stays.** No fix has been tried. A hub starts no epoch beyond its partition's limit, but a node does not know that limit, and may have leapt before any word of the change could reach it.
It would have to hold back after every leap, or take back the instances that it has started.

**Test.** `ChangeAsLedgersBeginTest.soIsItIfALedgerLeapsDuringTheChange` is expected to fail.
