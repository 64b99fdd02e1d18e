# Journals are held back

**Still open.** A long look-back keeps its whole length in the journals of all nodes, also of those that it does not read. Under the new core with `journal: local`, they all keep every epoch since the oldest open instance too. They also grow while a settler stores obligations more slowly than their owner makes them, which [reached 7 GB](../the-figures-for-days.md#the-run-of-100-million); no test shows that. A disk that fills refuses events. On the new core, `status` names the owner that journals are kept for, and why (`DiskRoomTest`). A way round: size the disks for it; replicate the journals.

[Making every rule durable](../every-rule-durable.md#not-built) has the background.
