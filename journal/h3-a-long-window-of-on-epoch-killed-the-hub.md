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

**What the fix broke at first.** `HeavyGroupsTest` shows each of these, and failed before they were mended.

- A wrong verdict. A group that waits for two silent ledgers is in the spill store twice. If it was aside when the second came back, both the store and `HeavyGroups` opened it.
  It then counted every event twice, and `count <= n` was broken though it held. A group that is open is no longer aside.
- A deadlock with every node healthy. Turns went by the oldest epoch that a group reads, so rules that look back kept the room. The others' instances filled the log, the hub declared
  no more epochs, and so the look-back never moved on. Turns now go by the oldest open instance.
- One rule that does not fit by itself took every turn. It now goes to the back, and `status` names the rules that are aside as costly.
- A rule that was aside could not be abandoned while older ones kept the room, which can be for their whole window. It now ends without waiting for its turn.

**Still open.** A rule whose matches for one block do not fit in the hub's share by themselves gets no verdicts, and in the end its instances fill the log's room and stop the hub's other rules.
Abandoning it or a larger heap ends that. To let it stay would kill the hub again, and to judge a window in pieces was not tried. `aRuleThatDoesNotFitByItselfIsJudged` is expected to fail.

**Cost.** Each match of such a rule is tested when it comes. Rules that take turns are late, and their settlers read the journal again for them. Blocks stop growing at
2^20 epochs, so windows of many days overlap more. The timing of packets changed, and no format.
