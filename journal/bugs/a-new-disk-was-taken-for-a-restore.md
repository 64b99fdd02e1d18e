# One folder that was copied to a new disk was taken for a restore

**Found by** a model that tested the operator's tools at bdfc396e. Ten unpaid sales were `undecided`, and the node's state was unknown from then on, though nothing was lost.

**Cause.** A source's leader judged by its own folder alone. By reading, the converse held too: a leader that began empty beside restored peers saw no restore.

**Fix.** A leader whose folder is newer than the source's last save asks the other two about theirs (`OriginCalls`). A copy is no restore if both were kept. An empty folder is one if either is a copy.

**Cost and limits.** `origin` now also dates a folder that began empty. That leader waits up to 3 s for a silent peer, and a copy then still leaves a gap.

**Test.** `CopiedFoldersTest`, `OriginCallsTest`.

## Moves were taken for a restore too

**Found by** a model that tested the operator's tools at 00813cf4. It drained three machines in turn while a source's writer was stopped. Nothing was lost, but 251 verdicts were `undecided`.

**Cause.** A silent source saves nothing, so both moved folders were newer than its last save. The third might have been the copy that filled them, and could not be asked, since its leaving had caused the election.

**Fix.** Each replica asks the other two once after it starts, and falls back on that answer. That costs two calls, and one a second to a peer that has never answered.

**Test.** `CopiedFoldersTest.norDoTwoThatBeginEmptyInTurnWhileTheWriterIsSilent`. Without the fix it failed in one run of two.
