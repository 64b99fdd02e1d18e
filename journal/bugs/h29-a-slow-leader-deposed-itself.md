# H29: a leader of the log that was slow to apply an entry deposed itself

Found on real processes.

**How it showed.** After [a restart of 27 processes on four cores](h1-late-obligations-multiplied-at-a-hub.md), the hubs were started again and again, and each start made every owner ask anew.

**Cause.** A leader steps down when it commits nothing for 3 s. Thread dumps showed it applying the checkpoints of nodes with local journals, which come together after a restart: about half a second of
computing, with a tenth of a core. Its successor had the same entries to apply.

**Fix.** `Stall` does not count time in which the applying thread uses the processor. A thread that waits for a hung disk uses none.
That holds for [a minute of one entry](h34-a-spinning-leader-was-never-deposed.md). In one run each, the cluster was on time again after 76 s, and not 108.

**Test.** `StallTest`.

**Cost.** A leader whose thread spins keeps the lead for a minute, and not for 3 s.
