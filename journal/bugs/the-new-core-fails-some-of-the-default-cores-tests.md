# The new core fails some of the default core's tests

**Still open.** One test fails with `-Dobligo.core=new`, and is marked: `HubRecoveryTest.soDoesAnAbsenceWhileAStateOutgrowsItsShareOfTheHeap`. If a hub is away while a state outgrows its share of the heap, it then sends the group's members 24 times as many obligations as the test allows. Its verdicts are right. [The heaps of hubs and settlers](../heaps-of-hubs-and-settlers.md) says why.

[The old core's tests on the new core](../old-tests-on-the-new-core.md) has the background.
