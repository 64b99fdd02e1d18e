# A backlog of instances that read states

**Still open.** Under the new core, a backlog of instances that read a state over a long window costs their settler a scan of its journal for each batch. After a long absence such a rule may not catch up. A way round: read events, not a state.

[A backlog of lasting instances](../a-backlog-of-lasting-instances.md#what-remains) has the background.
