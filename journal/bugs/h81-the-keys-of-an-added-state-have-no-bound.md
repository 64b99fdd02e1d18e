# H81: the keys of an added state have no bound

**Still open.** Under the new core, the keys that a ledger sets while its node has no lease from the log can fill the heap, if that process has yet to learn of an added state. A way round: bring the log back.

[An owner's backlog in the new core](../an-owners-backlog.md#what-is-left) has the background.

A monitor with no lease knows only the first rules. To count every event as a possible key would refuse the ledgers of all clusters during an outage of the log, so that was not built. A fix needs the added states' declarations in the journal.
