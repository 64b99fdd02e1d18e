# H28: an attempt to change the rules never ended

Found while writing U10's fix, in random runs.

**How it showed.** In one of 150 random runs in which three partitions were [put back with their memory](u10-a-restored-partition-judged-by-old-rules.md), two hubs sent each other the same messages without end.

**Cause.** Partition 0 got a lost version back while another restored partition was in a new attempt, with a limit beyond that version's notice. That one refused the version, said that it still lacked it, and was sent it again.

**Fix.** Such a version can only come from an attempt that a restore undid. So the partition compares versions, and adopts it.

**Test.** `RestoreTest.aPartitionAdoptsALostVersionThoughItIsInANewAttempt`, which does not end without the fix.

**Cost.** One more comparison in that case.
