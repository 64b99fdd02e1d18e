# A Kafka sink can stop after a restore

**Still open.** After a restore, a Kafka sink stops and pages if its topic has dropped verdicts from after the backup, or if they are too many for [its heap](../../docs/kafka.md#after-a-restore). No test shows the first. A way round: keep the topic for longer than the time between backups.

[Backups](../backups.md#still-open) has the background.
