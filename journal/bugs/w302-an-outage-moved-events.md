# W302: an outage made both wall-clock writers stamp events late

**Fixed.** A model found it at 67d68aa7.

**How it showed.** A service went on working while its link was cut, and filled its 64 MiB. Eight payments that it then handed over were saved 8 s late, and their sales were `broken`.

**Cause.** The Python writer read the clock after its wait for room. The Java ledger waited with its lock, and others read the clock only once they had that.

**Fix.** Both first give the record its time and queue it, and then wait, with no lock. To refuse or drop records instead would never block, but would lose them. In Java, a time in which every caller is blocked is a gap, as before.

**The same elsewhere.** A callback or a log handler that wrote on the Python writer's own thread would have waited for itself. It does not wait now. An interrupt while a record was being encoded left no gap.

**Cost.** Each thread can overfill the buffer by one call.

**What is left.** A thread that is blocked hands over its next record later, and that record has the later time.

**Tests.** `WallClockLedgerTest.anEventThatWaitsForRoomKeepsTheEpochOfItsCall`, `PythonWritersTest.aRecordThatWaitsForRoomKeepsTheTimeOfItsCall`.
