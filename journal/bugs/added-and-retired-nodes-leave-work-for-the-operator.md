# Added and retired nodes leave work for the operator

[Adding nodes, fields and states to a running cluster](../live-change.md#what-remains) has the background. The model that built that found both.

**Fixed.** A process that got a copy of an added node's journal overcommitted its heap until it restarted, since it counted its replicas only at its start. It now counts them whenever it opens one. The limit on keys of states follows at once, and an inbox with its next monitor. The journals' buffers keep their size until a restart, so each added copy takes up to 50 MiB beyond their share. `NewNodesTest.aProcessThatGetsAReplicaOfItsJournalDividesItsHeapAnew` was expected to fail, and passes.

**Still open.** A retired node's process must keep running, since it holds copies of other journals, and seats cannot move. `NewNodesTest.noOtherJournalNeedsTheProcessOfARetiredNode` is expected to fail.
