# `status` did not name the writer that held up a source of `"any"`

Found by a model that tested the clients.

**How it showed.** One writer's times were an hour behind. The node sealed nothing more, and `status` gave no reason.

**Cause.** The source waits for the time that each known writer has stated, but named only those that had stopped posting.

**Fix.** `status` names such a writer, and says to mend its clock or to stop it. It costs nothing.

The source still waits while that writer posts, even after `skip`. A shipper that is truly an hour behind sends the same posts, and to go on would make all its events late. On a cluster, the verdicts went on once the writer was stopped and skipped, as `status` advises.

**Test.** `CoverageTest.statusNamesAWriterWhoseTimesAreFarBehind`.
