# With `"idle": "cut"`, verdicts stalled for as long as the cluster had been stopped

Found by a model that tested clients at 00813cf4.

**How it showed.** A topic had a busy partition and an idle one. After a stop of 200 s, the next verdict took 200 s, though records with the present time came twice a second.

**Cause.** The idle partition is cut that far in the past until a writer states the time. The new records waited for that partition, and only saved records stated a time.

**Fix.** A record that waits states its time too.

**Test.** `TopicBacklogTest.aRecordThatWaitsForAnIdlePartitionStatesTheTimeAfterAStop`.

**Cost.** None.
