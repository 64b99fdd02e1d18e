# A clean restart of a service left a gap

Found by a model that followed the manual as a payments team would.

**How it showed.** Each restart and each deploy left a gap. With that of the first start, those hid 63 of 136 uncaptured holds. A Python writer that started while Obligo was down blocked for 60 s and then raised.

**Cause.** A writer could not tell a clean stop from a crash.

**Fix.** [A run file](../a-clean-stop.md), in Python and Java.

**Tests.** `RestartingServicesTest` runs [the manual's page](../../docs/restarting-services.md) on real processes. `PythonWritersTest` and `WallClockLedgerTest` have the stops that must still leave a gap.
