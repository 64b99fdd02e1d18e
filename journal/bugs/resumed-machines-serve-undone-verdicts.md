# Resumed machines serve undone verdicts

**An assumption,** since [no design can tell](../what-storage-must-assume.md#the-old-cluster-after-a-restore). If all three machines of a partition are put back with their memory, from a history that a restore has undone, and cannot reach the control log, it serves that history's verdicts to readers with no later cursor. Monitors that were put back with it log up to six seconds more. A way round: never resume snapshots of memory from before a restore.

[The old core's tests on the new core](../old-tests-on-the-new-core.md#a-partition-from-a-history-that-was-undone) has the background.
