# A flapping member holds up stored instances

Found by a model that [attacked the filtered feeds](../attacking-filtered-feeds.md#what-it-found). Another has since proved its cause. **It is open.**

**How it shows.** A member of a large group is left out for some stored instances, since it is away. It returns for a moment, and goes again. Instances that other members decide then wait for its next return.

**Cause.** On its return the owner asks both keepers again about those instances. No member may be left out of a batch that is repeated, since an owner could not tell that member's earlier answers from later repeats. So both keepers wait.

**What was tried.** The owner told the keepers from which instance on it had had no answer about each member, and they left it out again for those. [The patch](../a-member-that-returns-for-a-moment.patch) passed the test, and 3,100 seeds of the simulator.
Then seed 5361478 lost 20 verdicts. Its member was only far away, and needed longer than a keeper waits. It was left out, came back, and was asked again, for ever. To wait in a repeated batch is what guarantees progress.

**What is left to try.** A keeper cannot tell a slow member from one that flaps, so a patience that doubles would soon be no better than today. The keepers could ask again in turn, so that one always answers for the other members. That needs a way to go on if the first is away.

**Test.** `FlappingMemberTest` (flapping member).
