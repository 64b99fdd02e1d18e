# A full room slows no ledger

**Still open.** [The room for open instances](../room-for-open-instances.md) records it. On the new core, instances that have no room wait in the journal, and hold back all journals until a disk reaches its reserve. Only then are events refused. `status` names the node whose instances do this.

To refuse its ledger earlier would bring back H65 there. `BackpressureTest.aLedgerThatNobodyWaitsForStaysRefused` shows the bug, and is expected to fail on the new core. A fix must tell instances that wait for their node's time from those that wait for their deadlines. None was built.
