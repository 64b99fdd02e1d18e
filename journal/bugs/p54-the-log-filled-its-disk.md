# P54: the log filled its disk, and a misspelt rule got silence

**Fixed.** Both were found by reading.

| default retention | outcome |
| --- | --- |
| keep all, and warn | every cluster stops in the end, with the journals that share its disks |
| a fixed size | too much for a small disk, and it deletes verdicts from a large one that has room |
| delete when the disk is nearly full | another program's files could then wipe out the log |
| half of the disk's size, shared by the log's replicas on that machine | chosen. It depends on nothing that others write |

It is written into a new cluster's file as -1. A file with 0, or without the setting, keeps all as it did, so an upgrade deletes nothing. No disk was filled to try it: it only chooses the size for the [retention that was there](../running-for-hours.md).

**By age.** `verdict_retention_days` goes by the time at which a chunk's file was last written. A time in the catalog would need a clock in the log and a new format of its lists, and epochs are no clock for a ledger that replays history.
A fetched or restored file only seems younger, so nothing goes early unless a machine's clock leaps ahead. **A retention apart for `met` is not built.** Chunks never change, and their checksums are what fetching, mending and backups go by.
So it needs a second file for each chunk, with the other verdicts, written when the chunk is sealed, and a rule for cursors that lie where only those are left.

A subscriber's `rule=` was not checked, so that it could wait for a later version. But the log keeps verdicts, so one that subscribes after the change misses nothing, while a misspelt name looks like a rule that never breaks.
A process accepts the names that it knows, and asks the log about others.

**Tests.** `DeploymentFileTest`, `ApiTest`.
