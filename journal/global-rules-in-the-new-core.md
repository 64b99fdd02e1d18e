# Rules of `on epoch` and `on start` in the new core

The old core asks anew for each block of epochs, holds each block's matches apart, and needs scouts, slices and turns to keep that within a hub's heap.

In the new core such a rule asks once, with a window that has no end, and rules that are opened together share one batch for each place. Matches go straight into the rule's facts.
One pass of the evaluator then gives the verdicts of all its open epochs, and the facts that no open instance reads are dropped. A rule of `on start` is folded instead, and the hub logs its residual.
Reusing the store of answers that nodes use was considered and not built: it keeps every match for as long as its batch lives.

What this leaves open:

- While a node is silent, a rule that waits for it keeps all the other nodes' matches, and each pass reads them all. Nothing bounds that yet.
- A batch is cancelled only with its last rule, so the matches of a decided rule of `on start` keep coming until then.
