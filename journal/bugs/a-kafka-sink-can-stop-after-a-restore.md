# A Kafka sink can stop after a restore

Both cases were recorded when [restores](../backups.md) were built.

## Too many verdicts for its heap: fixed

**Cause.** The sink kept each instance that it had written since the backup in its heap, and stopped at half of that.

**Fix.** They are in a RocksDB of its own, which is filled from `TOPIC.history` whenever the sink starts. So that folder holds nothing that could be lost.

**Test.** `InstancesTest.aSinkGoesOnThoughTheVerdictsAfterTheBackupExceedItsHeap`. It gave 20,000 instances a nominal 1 MiB, and now measures that 200,000 take less.

**Cost.** Once a cluster has been restored, its sinks need disk space and RocksDB's buffers, and look each verdict up once or twice. The effect on their highest rate was not measured.

## The topic has dropped verdicts from after the backup: still open

The sink then stops and pages. Those messages were the only record of which instances had been written: the log that held them is undone, and the restored one decides them in another order.
To go on would repeat some or lose some, so the operator decides. A cure would have to write each instance to the compacted history too, for as long as any backup is kept. That was not tried.

`SinkHistoryTest` shows it. A way round: keep the topic for longer than the age of any backup.
