# A backlog of instances that read states

**Still open, in part.** A backlog of instances that read a state over a long window used to cost their settler a scan of its journal for each batch. The settler now [keeps what it scans](../clearing-a-backlog.md), and `DurablePathTest.norDoesOneThatAsksAboutAState` passes.

Each batch still costs a scan if the backlog's epochs outgrow the index's tenth of the heap, or if the past of the node's states has outgrown its own share, since a scan that replays states keeps nothing. Such a rule may then not catch up. No test shows that. A way round: read events, not a state, or give the node a larger heap.

[A backlog of lasting instances](../a-backlog-of-lasting-instances.md#what-remains) has the background.
