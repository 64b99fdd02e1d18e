# P103: a refusal arrived as another exception

Found by a model that tested the clients at e2d2d397.

**How it showed.** In the manual's `try`, `WallClockLedger`'s `Refused` became an `IllegalArgumentException`.

**Cause.** `close` threw the very object that `record` had thrown, which Java cannot add to itself as suppressed.

**Fix.** `close` throws a copy.

**Tests.** `WallClockLedgerTest.aRefusalComesOutOfATryWithResourcesAsItself`.
