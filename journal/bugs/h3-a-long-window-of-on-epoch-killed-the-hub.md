# H3: a rule of `on epoch` with a long window killed the log's leader

**Gone with [the old core](../the-switch.md).** `HeavyGroupsTest.aRuleWithTooManyEpochsThatWaitForALaterOneIsJudged` guards against it. As it was last described: A rule of `on epoch` gets no verdicts if the epochs that [wait for a far later one](../mechanisms/default-core.md#a-window-that-does-not-fit) do not fit in its hub's heap. At 3 GiB that takes a dense window of months, or of ten days with hundreds of such parts. `status` names it. A way round: [abandon](../../docs/changing-rules.md#giving-up-open-instances) the rule, or give the log a larger heap.

Found by the review of `79f4c43`.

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

**A rule that does not fit by itself** got no verdicts at first, and in the end its instances filled the log's room and stopped the hub's other rules. Such a block is now
[judged in slices](../mechanisms/default-core.md#a-window-that-does-not-fit). `HeavyGroupsTest.aRuleThatDoesNotFitByItselfIsJudged` shows it, and `SlicedWindowTest` compares its verdicts with those of a large heap.
Slicing began at first when the block filled the room. A real hub with 200 MiB died before that, since the arrays of matches doubled together and judging copies them. It now begins at a quarter.

**A rule whose atoms change too often** was stuck even so, since a history kept 16 bytes for each run of each literal in the whole window. Now each operator folds what is settled into its own truth,
and forgets it. `HeavyGroupsTest.aRuleWhoseAtomsChangeTooOftenEvenForSlicesIsJudged` failed before. `FormulaHistoryTest` holds a history to a timeline of all the answers, after every slice of random formulas. It passed
with 200,000 seeds, and runs 1,000. Rules of `on start` are now sliced too.

**Gone with [the old core](../the-switch.md).** `HeavyGroupsTest.aRuleWithTooManyEpochsThatWaitForALaterOneIsJudged` guards against it. As it was last described: Epochs that wait for a far later one must be kept by anything that reads each epoch once: in `always[0,n] (a implies eventually[n,n] b)`, where each `a` was. They are packed as bits, but one such set at a time is
unpacked to be judged, and charged at 16 bytes a run. If that is over the share, the rule is stuck as before. By calculation that takes 50 million runs at 3 GiB, which is four months, or some ten days with the
hundreds of such parts that a formula may have. `aRuleWithTooManyEpochsThatWaitForALaterOneIsJudged` is expected to fail. At first it looked only at the first instance, which is judged before its block is sliced, and so it passed. A second reader for each such part would need no room, and was not tried.
To refuse such rules would also refuse the sparse ones of the same shape, which fit.

**Cost.** Each match of such a rule is tested when it comes. Rules that take turns are late, and their settlers read the journal again for them. Blocks stop growing at
2^20 epochs, so windows of many days overlap more. The timing of packets changed, and no format.
A sliced block waits for its slowest node even where the others prove a verdict, shares no obligations with other rules, and gives a fixed sentence as its evidence.
So rules that fitted by sharing one obligation may have to take turns once they are sliced. With 30 of them in 4 MiB, even a cheap rule was put aside, for 38 s. Shorter slices only moved that, and were not kept.

**Checked again.** In 750 seeds of the simulator, blocks were made to read in slices of five or seven epochs. No verdict was wrong, missing or doubled.

**With heaps of 3 GiB,** checked from outside at `451508e`. Under the rule above, 25 million holds in 7,000 epochs left the log's live heaps at 16 MiB or less. No process died, and all 7,001 instances were met about 2 s after a large hold.
