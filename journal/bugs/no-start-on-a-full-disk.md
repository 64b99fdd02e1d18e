# no-start-on-a-full-disk: a process with a source could not start while its disk was full

**Fixed.** Found by a model that tested the sources' fixes at 23900b49. It came with a1339bfe.

**How it showed.** The process exited with "could not start: ... No space left on device". One without sources started and waited.

**Cause.** `FolderOrigin` makes its file anew at each start, and threw if it could not.

**Fix.** It warns once and tries again, several times a second. The process leads no source until the file is written, since the new file is what shows a later restore in place. That costs nothing more than the full disk does.

**Test.** `FolderOriginTest.aWriteThatFailsStopsNoStartAndIsTriedAgain`.
