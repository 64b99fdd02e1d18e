# An epoch that order rules out was awaited from a silent node

Found by a model's review, with `./obligo simulate --core new --mode language_silent --seed 660173`.

**How it showed.** Under the new core, `not once[0,3] ack(before p) at all` waited for every member to end the epoch of `p`, though no other node's event of that epoch can be before `p`. The same went for `after`.
If a member fell silent in just that epoch, the verdict waited until it was back. It was right.

**Cause.** `Scope` knew that only one node matters in that epoch. But counts, aggregates and binders took the last epoch that matters at any node, and asked that of all.

**Fix.** `Assumptions` compares each stretch that matters with the watermark of its own node.

**Test.** `WholeLanguageTest.anEpochThatOrderRulesOutIsNotAwaitedFromASilentNode`.

**Cost.** None.
