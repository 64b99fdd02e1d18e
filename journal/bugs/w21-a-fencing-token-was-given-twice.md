# W21: a fencing token was given twice

Found while writing U10's fix, in random runs.

**How it showed.** With partitions [put back with their memory](u10-a-restored-partition-judged-by-old-rules.md), 22 of 300 random runs ended with verdicts missing or wrong, or with a hub stopped.

**Cause.** Only a cold start made the next tokens random, and such a partition does not start cold. It counted on from its copy, and peers took a new monitor for an undone one.

**Fix.** Every lease but an owner's first takes a random step of up to 2^20, drawn from the nonce of the monitor that asks. A new token meets a given undone one with a chance of one in a million, or far less after a cold start.
A step is at least 1, so within one history tokens only rise. They may reach 2^62, which takes over 60 million cold starts.

**Test.** `RandomRestoresTest.soDoesEveryEpochIfPartitionsArePutBackWithTheirMemory`.

**Cost.** After a failover, a participant's token takes three or four bytes in a packet, and not one.
