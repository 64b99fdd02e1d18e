# W131: a failover hid an added field

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** After a node's process and its hub were killed, 14 of 83 holds that had been captured with a fee were `broken`. A plain restart could do the same.

**Cause.** A new monitor knows only the first version of the rules until it has its lease. If there are states it reads its journal meanwhile, and so filed events without their added fields. It replaced that index only if a later version filed events by other keys.

**Fix.** `Settler.addPlan` also drops the index when a version adds a field. Those epochs are then scanned from the journal. The owner and the state store's `EventFiler` need no such step: they are made only with the lease, which comes after all versions that the partition has.

**Tests.** `FieldAfterFailoverTest`.

**Cost.** After a field is declared, questions about recent epochs cost a scan, as they do after any new rule.
