# W38: a catch-up dropped what a brief instance read

Found by a tester of the fixes of W34 and W36, on real processes.

**How it showed.** A sale had been open for 90 epochs when its ledger went away. The log was copied, the ledger sent its backlog, and the log was put back 12 s after the copy, with a retention of 60 s. The till's monitor stopped for good.

**Cause.** Journals keep a quarter of the retention more for instances that are too brief to be kept once decided ([H41](h41-a-restore-opened-instances-whose-events-were-gone.md)). That was counted only from the journal's end, which is far ahead after a catch-up.
The low watermark of the copy's time had passed the instance, since a checkpoint held it.

**Fix.** An owner's low watermark no longer passes what its brief instances read, unless its disk is full (`DecidedInstances.firstReadByBrief`). So other nodes keep that too.
Taking the quarter off every low watermark was tried first. It kept more than is needed, which a test of trimming showed.

**Test.** Both cases of `RestoreTest.andItHadABriefInstanceOpenThatLooksBack`.

**Cost.** While instances stay open across checkpoints, journals keep up to a quarter of the retention more. No format changed.
