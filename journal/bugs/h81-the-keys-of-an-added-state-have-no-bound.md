# H81: the keys of an added state have no bound

**Fixed for a node that has heard of the state once. Still open for one that never has.**

A monitor with no lease from the log may know only the first rules. It could not count the keys that its ledger set of an added state, and those filled the heap when the rules came. If its checkpoint had such a state, it did not count those of the first states either.

A monitor now saves a checkpoint as soon as it hears of an added state, with the state's first epoch and the types of its two events. A successor with no lease counts every such event as a key, and refuses more once they could not fit. `InstanceHeapTest.soDoesItThoseOfAStateThatWasAdded` shows it.
That is an upper bound, so a few busy keys can have a ledger refused until the log is back. The declaration itself was not stored, since reading it needs the whole history of the events' fields.
The checkpoint has no history for a state that has not begun, since a restore may yet undo it.

## Still open

A node that is cut off from the log from before a state is added, while its ledger goes on, cannot know of it. Nor does a node note one while it still needs a checkpoint of the old core. `InstanceHeapTest.alsoIfItWasCutOffFromTheLogAsThatWasAdded` shows the first, as **H81-rest**. To count every event as a possible key would refuse the ledgers of all clusters during an outage of the log, so that was not built. A way round: add states while `status` shows every node, or give that node a larger heap.

[An owner's backlog in the new core](../an-owners-backlog.md#what-is-left) has the background.
