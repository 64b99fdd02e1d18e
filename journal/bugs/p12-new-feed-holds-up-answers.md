# P12: a new feed held up its node's answers by a quarter of an epoch

Found in the simulator.

**How it showed.** In 1 of 3,000 fresh seeds with no fault, a `broken` came after 528 ms: `--seed 32002705 --mode healthy`. A node was subscribed to
several feeds in a row.

**Cause.** A watermark vouches for the feeds too, so a node answers nothing while a feed's history is loading. It began to load only when a message
was due and the feed was asked whether it was ready. That message then left without answers, and the next try came a quarter of an epoch later.

**Fix.** The history is asked for when the feed is opened.

**Test.** `SimulatorTest.aNewFeedHoldsUpNoAnswer`.

**Cost.** None. The timing of the monitors' packets changed, but not their format.
