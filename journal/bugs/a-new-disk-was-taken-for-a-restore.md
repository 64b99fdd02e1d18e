# One folder that was copied to a new disk was taken for a restore

**Found by** a model that tested the operator's tools at bdfc396e. Ten unpaid sales were `undecided`, and the node's state was unknown from then on, though nothing was lost.

**Cause.** A source's leader judged by its own folder alone. By reading, the converse held too: a leader that began empty beside restored peers saw no restore.

**Fix.** A leader whose folder is newer than the source's last save asks the other two about theirs (`OriginCalls`). A copy is no restore if both were kept. An empty folder is one if either is a copy.

**Cost and limits.** `origin` now also dates a folder that began empty. That leader waits up to 3 s for a silent peer, and a copy then still leaves a gap.

**Test.** `CopiedFoldersTest`, `OriginCallsTest`.
