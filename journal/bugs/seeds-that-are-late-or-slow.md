# Seeds that are late or slow

Found by the simulator, which a model ran on 41,100 fresh crossed seeds and on every other mode while backlogs were redesigned. **Still open, in part.** None in the table has a false verdict, but [the cause of a later seed](#two-of-10000-further-seeds) gave one, and is fixed.

| seeds | how it shows | what is known |
| --- | --- | --- |
| 76113838, 76126606, 76231125 | A rule has ended, and its open instances become `undecided` later than the audit allows: by 46 s in the last | **Fixed.** The instance shared an obligation with a rule that read further, and awaited all of that, with an alarm for an epoch that had passed. It now awaits nothing beyond its rule's end |
| 76109945, 76117375 | The same, by 9 and 3 s | **Fixed.** Both rules have an `always` with no window that reads no atom without end. Monitors and explanations went by the plan, and so took them for rules with a deadline. They now go by the rule as it is written, as the manual does. The cost is that a later epoch can no longer decide such an instance |
| 76231875 | Three stored instances have no verdict within the run's limit. They get it if the run has 900 s | Traced: no search goes round in circles, as we had suspected. A feed searches eight pieces at a time, which here are 64 matches, and each search takes 1 to 2 s. So a row or two are included at a time. With the usual limits those are 131,072 matches |
| 76117590 | Half a verdict a second, with pieces of eight rows | The same at `8652565d` |
| 88130546 | With a heap for one event at a time, 40 verdicts are missing at the limit of 100 s | All come if the run has longer: it takes about 105 s, and took about 85 s at `c0e0b436`. It came with `54336b73`, since when a router has only what the hub's global rules and other routers leave of its room, which here is tiny. The last verdict comes at 104.1 s of the run before that commit, at 123.2 s with it, and at 126.4 s at `3f7c3af6`. It is 104.1 s again if that commit's `HubRooms` gives a router its whole room. That is no fix, since the bound keeps a hub within its heap |
| 76119680 | One verdict takes 547 ms | The same at `8652565d` |
| 4 of 24 in the mode `hostile`, and 8 of 24 in `loaded` | They break the mode's checks | The six that were compared fail at `8652565d` too. Seven of `loaded` pass without the simulator's tiny limits. Those of `hostile` are not traced |

At `9c80cfb8`, 4 of the 24 `hostile` seeds from 10,000,000,200 failed. All four are [hot keys](a-costly-rule-can-delay-others-on-the-new-core.md), beside which a verdict took 512 to 565 ms. Seed 10,000,000,216 no longer leaves instances open after its rule's removal, though no fix was aimed at that.
Of the 24 `loaded` seeds from 1,000, ten failed: eight did not end, and two lacked verdicts. [Those verdicts are only late](the-new-core-under-load-and-loss.md#the-24-seeds-from-1000), as at `c0e0b436`, and all 24 pass once the slow ones have the usual thresholds.

**Tests.** `CrossedTest` has 76231125 and 76117375, which pass, and 76231875 with `slow search`. That one may pass: it ends so close to its limit that quicker leases tipped it, and its cause is not fixed.

## Two of 10,000 further seeds

A model ran 10,000 crossed seeds from 89000000 at `3f7c3af6`. Two failed, and both fail in the same way at `c0e0b436`. A model traced both. The first is fixed, and the second is open. `CrossedTest` has both, and the first also with the rule that gave a false `broken`.

### 89004709: a keeper told a stored row that a state was off

Instances of `eventually[0,10] live(...)` at a group are logged as `undecided`, though their own epochs show them to be met. **The fault is the product's, and it can give a false `met` or `broken`.** The owner holds a key for off that is on. This seed shows only `undecided` because another member has closed, and so is unknown. With `nodes(live(...) at back) >= 2` in that rule, the same seed logs a false `broken`.

Prints at the keeper and the owner showed these steps:

1. The key is on at a member from epoch 16. That member restarts, and its successor is asked for the keeper's feed from epoch 46. Like every new feed, its answer begins with a reset to off, and the keys that are on follow in the same epoch.
2. `MemberStream` visits all rows for the reset, and only then the rows of each key. So each row is first told "off in 46".
3. The owner's feed runs out of credit between the two visits, and is left behind. That is safe only if the epoch is offered again in the same way.
4. Its next stream has a new `Tap`, which asks from epoch 45 and passes over the reset there. Nothing changed in 46, so the row is never told "on".

It takes a stored instance that reads a state at a large group, a restart of a member, and a feed that leaves its stream between the two visits. With the usual limits, credit runs out only at very many rows. By the code, a restart of the keeper or the owner at that point would do the same.

**The fix.** A reset passes over the rows whose keys its own epoch sets. So a row is told only a value that it had at the end of that epoch, and it does not matter where its feed leaves. The cost is a set of the keys that are set in a reset's epoch, for one stretch, and a look into it for each row. That is not measured. The seed passes, and so do six variants of its rules, of which all failed before and five gave a false `broken`. Some 70 variants with other faults and no closed member had shown nothing, so the race is narrow.

### 89009913: a slow search outlasts the audit

An instance that is met has no verdict before the nodes close. **No verdict is wrong, and none really waits for the close.** The run has pieces of eight rows, a fifth of its packets lost and 600 ms of jitter. Verdicts come steadily, 5 to 13 in each 20 s from 160 s on, and the last at 434 s. `Patience` gives such a run more than 300 s while verdicts keep coming, but `IdleCheck` took only the 300 s. With a longer limit the close is still held back, and every check passes. It looks like the slow search of 76117590, which stays open.

**Tried, and left out.** The seed passes if `IdleCheck` waits by the same `Patience` as the rest of the run. But that only lengthens a limit, and the slowness is real. So the seed stays marked.

## One of 10,000 seeds from 91400000

Seed 91403202 fails as 89009913 does, at `b7d53136`, and a model traced it to the same cause. It has 16 nodes, a hot key under sums at a group, pieces of eight rows and 600 ms of jitter. Of its 302 verdicts, 180 come in the first 20 s, and then about six in each 20 s, until the last before 340 s. With the close held back that long, every check passes. With the usual pieces, or in calm weather, all come within 40 s.

## Two of 20,000 seeds before 0.4.0

- **93603570**, of 10,000 from 93600000 at `688fed38`, is slow in the same way, and fails at `b7d53136` too. Fourteen verdicts are owed at 300 s, and the last comes at 539 s. With the close held back that long, every check passes. Its pieces are not tiny, and what makes it slow was not traced.
- **92505398**, of 10,000 from 92500000 at `3111ecea`, ran into the limit of 300 s of real time, twice. Both times it was in the oracle, so none of its verdicts was judged.
