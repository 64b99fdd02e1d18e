# H3: a rule of `on epoch` with a long window killed the log's leader

**How it showed.** Under `on epoch expect eventually[0,36000] hold(amount > 1000)`, the hub's heap grew with the square of the time, and its successors died too.

**Cause.** Every block of 512 epochs had its own obligation for its whole window, so 70 of them were sent each event. Each kept all that it was sent,
also the events that failed the test. The hub compared none of this with its heap.

**Fix.**

- A block is at least as long as its rule's window, so two or three are open at a time.
- These rules test only against constants. So matches that pass no rule's tests are dropped as they come, and those of an epoch that pass the same become one count.
- Matches are charged at the size of their arrays. If they still outgrow the share, `HeavyGroups` puts the youngest heavy groups aside, and they ask again later.
  The first attempt went by the age of the block. That deadlocked: an old block waited for epochs that the log had no room for until a group that was aside had been judged.

**Tests.** `LogHeapTest.aLongWindowOfOnEpochKeepsEachEpochOnce` and `rulesOfOnEpochWhoseMatchesDoNotFitTakeTurns`.

**Cost.** Each match of such a rule is tested when it comes. Rules that take turns are late, and their settlers read the journal again for them. Blocks stop growing at
2^20 epochs, so windows of many days overlap more. The timing of packets changed, and no format.
