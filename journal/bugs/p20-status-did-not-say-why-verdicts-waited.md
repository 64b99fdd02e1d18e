# P20: `status` did not say why verdicts waited at the horizon

Found in a review of the fix for U10.

**How it showed.** If the leaders of two partitions were cut apart, all verdicts stopped. `status` showed every partition led, and every node behind.

**Cause.** Each waited for the other's promise to move its [horizon](u10-a-restored-partition-judged-by-old-rules.md), and only the hubs knew that.

**Fix.** A hub that has waited five seconds names the partitions that it waits for, and says what to do.

**Tests.** `HorizonTest.aHubThatIsHeldUpSaysByWhichPartition` and `MonitorThreadTest.soDoThePartitionsThatAHubWaitsFor`.

**Cost.** None.
