# Added and retired nodes leave work for the operator

**Still open.** A retired node's process must keep running, since it holds copies of other journals. A process that gets a copy of an added node's journal overcommits its heap until it restarts. Two cases of `NewNodesTest` are expected to fail: the retired process still holds three replicas, and one with four divides its heap by three. A way round: restart that process.

[Adding nodes, fields and states to a running cluster](../live-change.md#what-remains) has the background.
