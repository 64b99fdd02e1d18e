# P54: the log filled its disk, and a misspelt rule got silence

**Fixed.** Both were found by reading.

| default retention | outcome |
| --- | --- |
| keep all, and warn | every cluster stops in the end, with the journals that share its disks |
| a fixed size | too much for a small disk, and it deletes verdicts from a large one that has room |
| delete when the disk is nearly full | another program's files could then wipe out the log |
| half of the disk's size, shared by the log's replicas on that machine | chosen. It depends on nothing that others write |

It is written into a new cluster's file as -1. A file with 0, or without the setting, keeps all as it did, so an upgrade deletes nothing. No disk was filled to try it: it only chooses the size for the [retention that was there](running-for-hours.md).

A subscriber's `rule=` was not checked, so that it could wait for a later version. But the log keeps verdicts, so one that subscribes after the change misses nothing, while a misspelt name looks like a rule that never breaks.
A process accepts the names that it knows, and asks the log about others.

**Tests.** `DeploymentFileTest`, `ApiTest`.
