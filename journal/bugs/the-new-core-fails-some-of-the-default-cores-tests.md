# The new core fails some of the default core's tests

**Still open.** One test fails with `-Dobligo.core=new`, and is marked: `HubRecoveryTest.soDoesAnAbsenceWhileAStateOutgrowsItsShareOfTheHeap`. If a hub is away while a state outgrows its share of the heap, it then sends the group's members 24 times as many obligations as the test allows. Its verdicts are right. [The heaps of hubs and settlers](../heaps-of-hubs-and-settlers.md) says why.

The hub copies each obligation to all 16 members, with or without an absence, since a feed of this state would cost three times as much. The mend is a feed that names a busy key once and leaves the hub to ask about it. A window that spans that moment would then have its values from two routes, and the value with which a state enters a window may bear any earlier epoch. A mistake there gives a wrong verdict, so it needs cases in `CoverageInvariantTest` first. It is not built.

[The old core's tests on the new core](../old-tests-on-the-new-core.md) has the background.
