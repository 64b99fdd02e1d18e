# The new core failed some of the default core's tests

**Fixed,** by [a feed that names busy keys](../naming-busy-keys.md). The last of them was `HubRecoveryTest.soDoesAnAbsenceWhileAStateOutgrowsItsShareOfTheHeap`.

If a hub was away while a state outgrew its share of the heap, it then sent the group's members 24 times as many obligations as the test allows. Its verdicts were right. The hub copied each obligation to all 16 members, with or without an absence, since a feed of this state would have cost three times as much.

[The old core's tests on the new core](../old-tests-on-the-new-core.md) has the background.
