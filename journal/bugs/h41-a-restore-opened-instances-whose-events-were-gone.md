# H41: a restore opened instances again whose events were gone

Found by a tester of the operator's tools, on real processes.

**How it showed.** A sale of epoch 10 had an hour to be paid. The log was copied at epoch 8,000, the sale was paid at 8,010, and the log was put back at 8,200. The till's monitor stopped for good,
though the copy was 20 s old and the retention ten minutes. With deadlines that long, no copy was new enough.

**Cause.** The event and the residual of an old instance live only in its node's checkpoint, and the next checkpoint after its verdict left it out. With `journal: local` they are in the log, and come back with its copy.

**Fix.** Checkpoints keep the last residual of a decided instance for as long as the retention (`DecidedInstances`). A successor adds those that were decided since its predecessor's last checkpoint.
Most instances are brief, and would make checkpoints many times larger. So those that were open for less than a quarter of the retention are left out, and journals keep that many more epochs instead.

**What is left.** These residuals may take as much of a checkpoint as those of open instances, 1/128 of the heap. Beyond that the oldest go, and a copy from before their verdicts stops the monitor as it did ([H44](h44-a-restore-can-still-open-instances-whose-events-are-gone.md)).
Old instances that no checkpoint held are [H42](h42-a-journal-was-trimmed-as-soon-as-it-was-let-go.md).

**Tests.** In `RestoreTest`: `instancesThatWereOpenForLongerThanTheRetentionAreJudgedAgain` and the one after it. `andIfItsOwnHasDroppedTheEventsOfItsOpenInstances` expected this very stop,
for a copy that is now restored. It makes the same assertions about another.

**Cost.** Journals keep a quarter more than the retention, and a replay of [old states](h40-a-past-of-states-was-dropped-too-soon.md) reads that too. A checkpoint can be twice as large, and a large one is taken less often.
The residuals count against the room for open instances. `checkpoint` changed.
