# H89: one instance's matches have no bound

Nothing bounded the matches of a single instance that had several steps or an aggregate, or that waited for a silent node. [Folding matches as they come](../folding-matches-as-they-come.md) mended those.

`FoldedInstancesTest`, `SlicedInstancesTest` and `OwnerLimitsTest.anInstanceWithManyStepsKeepsToItsHeap` test it.

## A stored instance's open steps

A stored instance is read into the heap with all its open steps, at about 1 kB each. They pile up while the node that they ask is silent, or if each stays open for long.

One that has a match for each 2 kB of the room for instances now gets a horizon, [if those matches can decide nothing yet](#steps-that-never-end-endless-steps). Later matches that call for steps wait in rows of their own (`WaitingMatches`), and it takes their epochs for unanswered, which is safe for any form of rule. The journals keep what those steps will read, and `status` names the rule. It goes on once half of its steps have ended, or their node has caught up, or it has a larger heap.

- To keep all matches in the row, and open only some steps, would have left the row without a bound.
- To drop the later matches and ask again needs a new place in the order of rows for each span. It would also bound the search of a past, and is what we would build next.
- A limit of 16,384 steps would also shorten each judgement. But an instance whose steps stay open for long could then wait for good where the heap has room.

`WaitingStepsTest` shows it. With a room of three matches, judged every 300 ms, 1,200 crossed seeds set 1,680 horizons, and every invariant held.

On real processes with heaps of 400 MiB, 500,000 payments called for steps at a silent node. Before, the owner ran out of memory. Now none did, and the verdict came 50 s after that node's return. A short rule was up to 2.4 s behind in samples 10 s apart, on shared cores.
At first such an instance was judged every 10 s, and `status` read all its steps. It once got no answer from that node, so both were changed.

**Cost.** An instance that waits is also judged after pauses that double from 5 s to 320 s. Each judgement still stalls its node. Its waiting matches and the journals take disk.

## A stored instance's look-back

It was first answered in one piece, with a match for each epoch. A settler now adds up a count, sum, `min` or `max` of one node's long past, as it does for instances in the heap. It does so only for a window that ends with the trigger, and for a row that has no match of it yet. `StoredLookBackTest` shows it.

**Cost.** Such an instance with over 8 matches counts as folded, where that took 16, so a late event at the edge of its window makes it `undecided`.

## Steps that never end (endless-steps)

The first horizon held for any rule, until half of the steps had ended. That was a regression, which a model found on real processes with heaps of 256 MiB. The rule was `every[0,900] c: pay(...) then always not back(id == c.id)`, with 50,000 payments and no fault. No such step ever ends, so a `back` of the last payment gave no verdict in 900 further epochs. The build from before the horizon gave `broken`.

**Fix.** A match now waits only if it could decide nothing anyway. That takes two things.

- **The rule has an `AwaitedNode`.** It has one outermost `some` or `every`, and only answers of a single node can decide what follows `then`. That rules out a comparison or an aggregate there, a second node, a group, a place that the match gives and a key that may be absent. No operator around it may be one that a stretch without matches decides.
- **That node is behind.** It has not answered for the first epoch that the steps of those matches would read, or has yet to take in the earlier steps. A deadline wakes the instance when it has, and the next matches get their steps however many are open.

The same case now gives `broken`. In `WaitingStepsTest`, nine cases fail without the fix. Two instances with a million steps in all at a silent node still kept to heaps of 400 MiB. Their verdicts came about 150 s after its return, on overloaded cores.

**Cost.** All other steps have no bound again, as before the horizon.

**Not chosen.**

- A larger room only moves the limit, and leaves instances without a verdict that the heap would have held.
- To wait for a silent node in a rule of any form would save more processes. But a later match that breaks the rule by itself, or at another node, would then wait for that node too.
- To judge some steps at a time and leave the others in the store is the cure. A row lists all its matches and steps, and a fold takes all earlier epochs as known. So it needs a row for each span, which is a new format, and a fold that can skip a span. It was not built.

## A distinct, a look-back, and steps that cannot wait

A `distinct` keeps each different value. Any look-back but a total was first answered in one piece. And only the steps above waited. A model ended real processes with each of the three.

[An instance that would outgrow the heap now waits](../an-instance-that-outgrows-the-heap.md), and a settler sends its past in spans. `OutgrownInstancesTest` and `LargeRowsTest` show it.

## Still open

- **H89-pairs.** A step whose key comes from two bound events is called for by each pair of matches, and the weight of a match allows for one step. `OutgrownInstancesTest.stepsThatPairsOfMatchesCallForKeepToTheRoomToo` is expected to fail.
- The room is that of one instance, and borrows the other shares. So several such instances at once, at two nodes of one process or before they are stored, can fill the heap. So can one beside shares that are full, or in a smaller heap than it grew in.
- Nothing weighs the first answers of a new step, which are asked at once in the heap, nor the steps of one huge epoch before their instance is stored, nor texts of over 2,048 characters.
- A settler answers in one piece for the epochs that it has not filed yet, which are usually those of the last 30 s or so. A key with millions of events there can fill either heap.

All but the first and the last are by reading.

One run on real processes had 900,000 past matches of one key, heaps of 256 MiB, and two instances each of a `distinct`, a `sum` with a `max`, and a `count`, all over `[-2000,700]`. Their owner worked for 80 s of processor time, gave one verdict, and ran out of heap. `status` named the first two rules in only two of twelve looks. Which of the causes above that was is not known. It is no regression: the build from before instances waited lost its owner and a settler before the window had ended. The `count` alone had its verdicts as soon as the window ended, in both builds, and so has the `sum` alone in this one. One `distinct` alone, or the two of `sum` with `max`, waited and were named, after about 45 s of processor time. Those two ended two processes of the earlier build.
