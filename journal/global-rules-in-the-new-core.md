# Rules of `on epoch` and `on start` in the new core

The old core asks anew for each block of epochs, holds each block's matches apart, and needs scouts, slices and turns to keep that within a hub's heap.

In the new core such a rule asks once, with a window that has no end, and rules that are opened together share one batch for each place. Matches go straight into the rule's facts.
One pass of the evaluator then gives the verdicts of all its open epochs, and the facts that no open instance reads are dropped. A rule of `on start` is folded instead, and the hub logs its residual.
Reusing the store of answers that nodes use was considered and not built: it keeps every match for as long as its batch lives.

What this leaves open:

- While a node is silent, a rule that waits for it keeps all the other nodes' matches, and each pass reads them all. Nothing bounds that yet.
- A batch is cancelled only with its last rule, so the matches of a decided rule of `on start` keep coming until then.

## Turns that were too short to read a window

Rules whose facts do not fit together take turns, and forget their facts in between. A turn ended after a minute, or after five seconds if the foremost node had answered. A rule that needed longer to read its oldest window began again each time, and never gave a verdict.
A model's review found it by running the simulator with a room of 600 bytes and turns of 400 ms.

A turn's time now begins anew whenever the rule gets further with the past, until its oldest instance is decided or it has read up to the turn's epoch. Turns that double without limit were not built, since a rule that waits for a silent node would hold the room ever longer.
The price is that a ledger which is slowly catching up can prolong a turn.
