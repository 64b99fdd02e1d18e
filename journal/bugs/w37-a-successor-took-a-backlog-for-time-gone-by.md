# W37: a successor took a backlog for time gone by

Found by a tester of W34's fix, on real processes.

**How it showed.** The log was copied while a bank's ledger was away. The bank sent its backlog, its leader was killed once, and the log was put back 25 s after the copy, with a retention of 100 s. The bank's monitor stopped for good.

**Cause.** A checkpoint has the ages of past low watermarks as epochs before the journal's end. The successor measured them from the end that it found, so each epoch saved since the checkpoint counted as 100 ms, and it released them at once.

**Fix.** It measures them from the epoch that the checkpoint had reached, which can only make them younger (`PastLowWatermarks.load`).

**Test.** `RestoreTest.andItsMonitorWasReplacedMeanwhile`.

**Cost.** After a failover, a journal is trimmed later by the time since the last checkpoint, and by up to a retention if the monitor was behind its journal then. No format changed.
