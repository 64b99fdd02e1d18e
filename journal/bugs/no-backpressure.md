# A full room slowed no ledger

**Fixed.** Instances that had no room waited in the journal, and held back all journals until a disk reached its reserve. Only then were events refused. [The gate](../a-gate-for-ledgers.md) now refuses their ledger first.

**Tests.** `BackpressureTest.aLedgerThatNobodyWaitsForStaysRefused` and `aLedgerThatIsAwaitedIsNotLetFarAheadOfItsInstances` fail without it, and so do three cases of `SmallHeapTest`, on real processes.
