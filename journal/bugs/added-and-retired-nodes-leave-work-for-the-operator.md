# Added and retired nodes leave work for the operator

**Still open.** A retired node's process must keep running, since it holds copies of other journals. A process that gets a copy of an added node's journal overcommits its heap until it restarts. No test shows either. A way round: restart that process.

[Adding nodes, fields and states to a running cluster](../live-change.md#what-remains) has the background.
