# H89: one instance's matches have no bound

Nothing bounded the matches of a single instance that had several steps or an aggregate, or that waited for a silent node. [Folding matches as they come](../folding-matches-as-they-come.md) mended those.

`FoldedInstancesTest`, `SlicedInstancesTest` and `OwnerLimitsTest.anInstanceWithManyStepsKeepsToItsHeap` test it.

## Still open

- A stored instance is read into the heap with all its **open** steps, at about 1 kB each. They pile up while the node that they ask is silent, or if each stays open for long.
- A `distinct` keeps each different value of its window.
- A stored instance's look-back is first answered in one piece, with a match for each epoch, or for each event if it has steps.

No test shows these. A way round: a larger heap, a shorter window, or a rule that each of those events triggers by itself.
