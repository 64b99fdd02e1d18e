# H42: a fresh copy of the log could not be restored if old instances held the journals back when it was taken

Found while writing H41's fix, in virtual time.

**How it showed.** A bank was away for longer than the retention. The log was copied, the bank came back, and two minutes later the log was put back. The till's monitor stopped for good.

**Cause.** Instances that no checkpoint holds keep the low watermark at their epochs. Once they were decided it leapt, and journals were trimmed to the retention at once. The copy still had them open.

**Fix.** A node releases its journal, and the past of its states, by the low watermark that it had a whole retention ago (`PastLowWatermarks`). Checkpoints hold those, or a node that restarts often would never trim.
A full disk takes no more epochs, so it would wait for ever. It goes by the present low watermark, and a copy from before that stops the monitor as it did ([H44](h44-a-restore-can-still-open-instances-whose-events-are-gone.md)).

**Tests.** In `RestoreTest`: `aCopyWithinTheRetentionCanBeRestoredThoughOldInstancesHeldTheJournalsBack`, the one after it, and `whatAnAbsentNodeHeldBackIsKeptForARestoreUnlessTheDiskIsFull`. It was not run on real processes.

**Cost.** What an absent node or a long look-back made journals keep stays for one more retention, and so does the length of a replay of old states. A node that closes meanwhile keeps it until its disk is full.
A rule that looks back further than a quarter of the retention has journals keep its look-back and the retention together. `checkpoint` changed.
