# H34: a leader that was spinning on one entry was never deposed

Found in a review of the fix for H29.

**How it showed.** In `StallTest`, a leader that used the processor and never finished its entry was never taken to be stalled. So would one be that crawls in a full heap, and its partition would log nothing.

**Cause.** Since [H29's fix](h29-a-slow-leader-deposed-itself.md), any use of the processor by the applying thread counted as progress, however long one entry took.

**Fix.** It counts for a minute of one entry. After that the usual 3 s run, and the leader steps down.

That minute was too long (K102). So the leader now asks its followers what they have applied, while an entry takes over 200 ms. Once one is further, work no longer counts, and it steps down after the usual 3 s.

**Tests.** `StallTest.butOneThatIsNeverFinishedBecomesOne` and `SpinningLeaderTest`.

**Cost.** A leader also steps down if a sound entry takes it over a minute, or 3 s longer than a follower.
