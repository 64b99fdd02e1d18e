# H42: a fresh copy of the log cannot be restored if old instances held the journals back when it was taken

Found by the developer of H41's fix, in virtual time.

**How it showed.** A bank was away for longer than the retention. The log was copied, the bank came back, and two minutes later the log was put back. The till's monitor stopped for good.

**Cause.** Instances that no checkpoint holds keep the low watermark at their epochs. Once they are decided it leaps, and journals are trimmed to the retention at once. The copy still has them open.

**Test.** `RestoreTest.aCopyWithinTheRetentionCanBeRestoredThoughOldInstancesHeldTheJournalsBack` is expected to fail.
