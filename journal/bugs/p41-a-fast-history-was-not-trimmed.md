# P41: a history that was fed at full speed was not trimmed

Found on real processes.

**How it showed.** The reproduction of [W6](w6-local-journal-never-judged-after-damage.md) sends 30,000 epochs in three minutes, and waits for a journal to be trimmed. None was, so it could not set itself up.

**Cause.** Since [W34](w34-a-ledger-that-caught-up-outran-the-retention.md), a retention had to pass by the clock too. A node could not tell a ledger that catches up with the others from a cluster in which all run fast.

**Fix.** With each low watermark a node tells its hub the last epoch that it has ended, and the hub tells its nodes the last that any has. Epochs count as time where a node's own go beyond all that
the clock and the other nodes had reached (`PastLowWatermarks`). A ledger that catches up gains it nothing.
At first one that leapt did, at its own node, and a tester showed that a copy of 40 s could then not be restored. So the cluster's low watermark must outrun the clock by as much.
That left W6's reproduction unable to run in one try of two, since the two gains are often heard in turn. A node's own now waits for the other, up to a quarter of the retention (`PastLowWatermarksTest`).
A third tester restarted a node while all ledgers were away, and its new monitor took their backlog for a fast history. So one that starts from a checkpoint goes by the clock alone
(`norIsTheBacklogOfAllLedgersToAMonitorThatStartedInTheirAbsence`).
A fourth showed that the hops of a low watermark that was on time paid out that quarter after a leap. It too must now go beyond the furthest that it has ever been ahead of the clock.

**Tests.** `RestoreTest.butAHistoryThatAllLedgersSendAtFullSpeedIsTrimmedAsItGoes` fails without it, and `oneLedgerThatLeapsIsNoSuchHistory` without the second part. W34's tests still pass, and W6's reproduction runs and passes again.

**Cost.** `monitor-packets` changed, so all processes must be upgraded together. Stored data did not change. A node sends one more small packet for each checkpoint, and its hub one to each other hub if that epoch is news.
A node that trails another by some hundreds of epochs looks as if it caught up, and still waits for the clock before it trims. So does one whose monitor has restarted. That costs only disk, and a full one is trimmed at once.
