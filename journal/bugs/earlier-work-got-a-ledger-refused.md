# Work for a silent ledger still got another refused

Found by `SilentLedgerTest`, which failed now and then on busy cores.

**How it showed.** On one core it failed four times of four: the ledger got 429 about 0.1 s after its monitor had begun to store instances.

**Cause.** The monitor had just worked hard to park them. Being held up counted as rest, but that took a second to outweigh the work.

**Fix.** Being held up clears the count at once. It also begins before the store is opened, since with only the first change one run in four still failed.

**Tests.** `SilentLedgerTest`, unchanged, on one core.

**That test no longer guards this.** Short instances now stay parked for ten minutes before they are stored, so it ages them first, and the work of parking is long over by then.
A variant that leapt as soon as the monitor had opened them got 429. We take that for the monitor's own work, before the other node counted as absent, but did not prove it. To count parked instances as holding the monitor up did not change it. A strict test needs to see when parking begins, which nothing shows from outside.

**A strict test again.** The count of work is now the monitor's own, so the simulator has it. `OverloadGateTest.earlierWorkGetsNoLedgerRefusedOnceItsMonitorIsHeldUpByASilentNode` sees the ledger refused until that moment, and let in from then on.
