# H89: one instance's matches have no bound

Nothing bounded the matches of a single instance that had several steps or an aggregate, or that waited for a silent node. [Folding matches as they come](../folding-matches-as-they-come.md) mended those.

`FoldedInstancesTest`, `SlicedInstancesTest` and `OwnerLimitsTest.anInstanceWithManyStepsKeepsToItsHeap` test it.

## A stored instance's open steps

A stored instance is read into the heap with all its open steps, at about 1 kB each. They pile up while the node that they ask is silent, or if each stays open for long.

One that has a match for each 2 kB of the room for instances now gets a horizon. Later matches that call for steps wait in rows of their own (`WaitingMatches`), and it takes their epochs for unanswered, which is safe for any form of rule. The journals keep what those steps will read, and `status` names the rule. It goes on once half of its steps have ended, or none awaits an answer, or it has a larger heap.

- To keep all matches in the row, and open only some steps, would have left the row without a bound.
- To drop the later matches and ask again needs a new place in the order of rows for each span. It would also bound the search of a past, and is what we would build next.
- A limit of 16,384 steps would also shorten each judgement. But an instance whose steps stay open for long could then wait for good where the heap has room.

`WaitingStepsTest` shows it. With a room of three matches, judged every 300 ms, 1,200 crossed seeds set 1,680 horizons, and every invariant held.

On real processes with heaps of 400 MiB, 500,000 payments called for steps at a silent node. Before, the owner ran out of memory. Now none did, and the verdict came 50 s after that node's return. A short rule was up to 2.4 s behind in samples 10 s apart, on shared cores.
At first such an instance was judged every 10 s, and `status` read all its steps. It once got no answer from that node, so both were changed.

**Cost.** An instance that waits is late, even if a match that waits would decide it, and is judged after pauses that double from 5 s to 320 s. Each judgement still stalls its node. Its waiting matches and the journals take disk.

## A stored instance's look-back

It was first answered in one piece, with a match for each epoch. A settler now adds up a count, sum, `min` or `max` of one node's long past, as it does for instances in the heap. It does so only for a window that ends with the trigger, and for a row that has no match of it yet. `StoredLookBackTest` shows it.

**Cost.** Such an instance with over 8 matches counts as folded, where that took 16, so a late event at the edge of its window makes it `undecided`.

## Steps that never end (endless-steps)

Still open. A model found it on real processes with heaps of 256 MiB. The rule was `every[0,900] c: pay(...) then always not back(id == c.id)`, with 50,000 payments and no fault. A `back` of the last one gave no verdict in 900 further epochs. The build from before the horizon gave `broken`, as this one does with 4,000 payments.

No such step ever ends, so the instance never passes its horizon. By reading, the journals are kept from there on too. A larger room would only move the limit. A cure must judge some steps at a time and leave the others in the store, which was not built.

`WaitingStepsTest.aMatchBeyondItsRoomBreaksItThoughNoStepEverEnds` shows it.

## Still open

- A `distinct` keeps each different value of its window.
- Any other look-back of a stored instance is first answered in one piece: that of a group, of a window that slides or goes on after the trigger, or with steps.
- A horizon divides no epoch, and bounds no steps that other steps call for.

No test shows these. A way round: a larger heap, a shorter window, or a rule that each of those events triggers by itself.
