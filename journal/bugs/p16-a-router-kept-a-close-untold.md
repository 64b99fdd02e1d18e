# P16: a router could keep a node's close untold

Found in the simulator.

**How it showed.** In the simulator's healthy seed 8001034, instances that only a closed node could have met were undecided 1.6 s late, when the other ledgers closed too.

**Cause.** A router's watermark that covers an obligation which the node has yet to answer stays below the epoch at which that is due. While new obligations kept coming there was always such a one,
so the router never told of the close. The timing of [P9](p9-a-tenth-of-the-messages.md)'s fix brought it out.

**Fix.** Once a node has closed, its watermark covers no more obligations until it has answered for them.

**Test.** `SimulatorTest.aCloseIsToldThoughNewObligationsKeepComing`.

**Cost.** A closed node is listed as an exception in a router's watermarks somewhat more often.
