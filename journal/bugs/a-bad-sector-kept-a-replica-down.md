# A bad sector kept a replica down

Found by the model that [made salvage check the bytes itself](../format-versions.md).

**How it showed.** A replica with one file that never read again tried to start for ever. If another replica then restarted, it waited at the gate for this one, and the set stopped.

**Cause.** A failed read may pass, so it was never taken for damage.

**Fix.** After ten starts in a row have failed to read the same file of the log, the snapshot or the term, the replica moves it to `lost/` and catches up. It does so only while both others answer, and neither is catching up.
A file that cannot even be opened is left alone, since that is more often a matter of permissions. A local journal stays down too: it has the only copy, which an operator may yet rescue.

**Test.** `BadSectorTest`. A folder in the file's place stands for the sector. No real disk was tried.

**Cost.** The replica is down for about six seconds more than for damage that it can read.
