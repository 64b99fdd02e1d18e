# An epoch that order rules out is awaited from a silent node

**Still open.** Under the new core, `not once[0,3] ack(before p) at all` waits for every member to end the epoch of `p`, if the node of `p` is a member. No other node's event of that epoch can be before `p`, so the wait is needless. The same goes for `after`.
If a member falls silent in just that epoch, the verdict waits until it is back, or its silence is ended as a gap. The verdict is right.

A model's review found it with `./obligo simulate --core new --mode language_silent --seed 660173`. `WholeLanguageTest` shows it, marked `order`.

`Scope` knows that only one node matters in that epoch. But `MatchCounts`, `Aggregates`, `Binder` and `NodeCounts` take the last epoch that matters at any node, and ask that of all. A fix would compare each node with its own last epoch.
