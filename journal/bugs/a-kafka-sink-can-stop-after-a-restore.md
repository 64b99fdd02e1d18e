# A Kafka sink can stop after a restore

Both cases were recorded when [restores](../backups.md) were built.

## Too many verdicts for its heap: fixed

**Cause.** The sink kept each instance that it had written since the backup in its heap, and stopped at half of that.

**Fix.** They are in a RocksDB of its own, which is filled from `TOPIC.history` whenever the sink starts. So that folder holds nothing that could be lost.

**Test.** `InstancesTest.aSinkGoesOnThoughTheVerdictsAfterTheBackupExceedItsHeap`. It gave 20,000 instances a nominal 1 MiB, and now measures that 200,000 take less.

**Cost.** Once a cluster has been restored, its sinks need disk space and RocksDB's buffers, and look each verdict up once or twice. The effect on their highest rate was not measured.

## The topic has dropped verdicts from after the backup: fixed

**Cause.** Those messages were the only record of which instances had been written. The log that held them is undone, and the restored one decides them in another order.

**Fix.** Each transaction also writes its instances' names to `TOPIC.names`, which keeps 1 GiB whatever their age. They hold a digest of each trigger, and none of its values. Each mark says where that topic ended, and since which mark it has got every name. If names are missing, the sink reads the verdicts back as before.

**Test.** `SinkHistoryTest.aSinkGoesOnThoughItsTopicHasDroppedVerdictsFromAfterTheBackup`. It used to put a text into the topic past the sink, and to expect only that nothing is thrown. It now writes through the sink, and checks what the topic gets.

**Cost.** A fourth topic, and the rights to it. The sink now parses each verdict; the effect on its highest rate was not measured. It still stops, as it must, if both topics have dropped what it needs.

**Also considered.** Names in the compacted history would grow for ever, since a sink does not know which backups are kept, and would be read at each failover.
