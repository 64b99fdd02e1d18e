# `status` did not name the writer that held up a source of `"any"`

Found by a model that tested the clients.

**How it showed.** One writer's times were an hour behind. The node sealed nothing more, and `status` gave no reason.

**Cause.** The source waits for the time that each known writer has stated, but named only those that had stopped posting.

**Fix.** `status` names such a writer, and says to mend its clock or to stop it. It costs nothing.

**Test.** `CoverageTest.statusNamesAWriterWhoseTimesAreFarBehind`.
