# P11: a replica took a minute to rejoin after a file error

Found by the review of `79f4c43`.

**How it showed.** In 4 of 39 rounds of injected file errors, a replica came back only after about 60 s.

**Cause.** This was found by reading. A replica handles its peers' requests on one thread, which outlives each Ratis server. That thread waited up to 60 s for an append, and Ratis never completes one that was queued when its log failed. Meanwhile the next server heard nothing.

**Fix.** The wait ends when the server is closed (`Lifetime`).

**Test.** `JournalTest.aFollowerWhoseLogFailsInTheMiddleOfAnAppendIsSoonBack` takes away the file that a follower is writing, and `LifetimeTest` shows that the wait ends.

**Cost.** None.
