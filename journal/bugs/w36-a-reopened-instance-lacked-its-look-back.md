# W36: a copy just within the retention could not be restored if a rule looks back

Found by a tester of the fixes of H41 and H42, on real processes.

**How it showed.** A sale needed an approval in the last 1,000 epochs, and had been open for 480 when the log was copied. With a retention of 2,000, the log was put back 1,980 epochs later. The till's monitor stopped for good.

**Cause.** A checkpoint held the instance, so the low watermark had passed its look-back. It was too brief to be kept once decided ([H41](h41-a-restore-opened-instances-whose-events-were-gone.md)), so it began again from its rule.
Journals had kept its own epoch for that, but not what it looks back on.

**Fix.** Journals keep the rules' look-back before those epochs too, unless the disk is full. Only versions that the monitor has compiled count, so a look-back that was removed before its start does not.
Since [W38](w38-a-catch-up-dropped-what-a-brief-instance-read.md) the low watermarks of the past keep that one too.

**Tests.** `RestoreTest.evenIfTheyLookBack`, and `andTheLookBackWasRemovedBeforeTheMonitorsRestarted`, which fails without the fix of W38.

**Cost.** With rules that look back, journals keep up to a quarter of the retention more. No format changed.
