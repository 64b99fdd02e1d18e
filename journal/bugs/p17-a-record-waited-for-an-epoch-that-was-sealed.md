# P17: a record waited for the end of an epoch that was already sealed

Found in the simulator.

**How it showed.** `./obligo simulate --mode healthy --seed 8002029` logged a verdict after 507 ms.

**Cause.** The owner's own events decided the instance, so its record counted as fresh news, and could wait for company. But an answer that was still on its way had made it decidable three epochs before.
Usually the end of the next epoch sends such a record in time. This ledger had sealed three epochs at once, so no end came.

**Fix.** When several epochs end at once, a node sends what is due within two epochs, and not one.

**Test.** `SimulatorTest.aNodeWhoseLedgerSealsAheadIsOnTime`, which is that seed.

**Cost.** A node whose ledger seals several epochs in one batch may send a packet sooner, with less in it.
