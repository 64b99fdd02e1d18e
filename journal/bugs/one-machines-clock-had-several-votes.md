# One machine's clock had several votes

Found by a model that tested the operator's tools after 0.3.0, while it read how a retention trusts the clocks.

**How it showed.** `place` put four nodes by arrival on three machines, so the first machine had two. Its clock was 10 s slow, and nothing else was wrong. Every sale that was paid 2 s later at another node was `broken`, and `status` said to mend the two clocks that were right. With three nodes and the same slow clock, all were `met`.

**Cause.** A process took the median of its own clock and those of all processes with which it shares a replica set. One that holds replicas of several sets can have several such peers on one machine. Here the slow machine had two votes of four, and of the middle two the earlier counts. So two nodes dated their events by the slow clock, and the other two by the right one. With a third peer on that machine, as after adding nodes to it, a fast clock would win too.

**Fix.** `AgreedClock` gives each machine one vote, which is the median of its processes. On a single machine nothing changes. Asking only the node's own replicas would do as well where those are on three machines, but would take a clock for each node, and ignore the further machines that a process knows.

**Tests.** `AgreedClockTest.aMachineWithManyPeersHasOneVote`. The run above now gives `met`.

**Cost.** A small map at each reading of the clock, which was not measured. In a cluster of two machines the earlier clock counts, though the other may have more processes.
