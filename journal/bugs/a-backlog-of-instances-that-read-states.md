# A backlog of instances that read states

**Fixed,** by [one index of the past](../one-index-of-the-past.md). `LargePastTest` shows it.

Each batch of a backlog cost its settler a scan of the journal, if the backlog's epochs outgrew the index's tenth of the heap, or the past of the node's states outgrew its own share. A rule that read a state over a long window could then never catch up.
What outgrows the heap now goes to the disk, and is searched there. Only a node whose disk is nearly full still reads its journal again.

[A backlog of lasting instances](../a-backlog-of-lasting-instances.md#what-remains) has the background.
