# `backtest` took covered nodes for gaps

Found by a model that tested the fixes of W110, W113 and W116.

**How it showed.** An unpaid sale was `undecided` if a writer had its node's name, or if the last record of a group's file named no node.

**Cause.** `trace/NODE.jsonl` was taken for that one writer's file. A record with no node covered none.

**Fix.** Only a file in a source's folder is one writer's. A record that names no node covers the whole group, and one that names an outsider still covers none.

**Test.** `ExportedFilesTest.onlyAFileInANodesFolderIsOneWriters` and `aTickThatNamesNoNodeCoversItsGroup`.

**Cost.** A group's file that is joined from its members' logs must name the node in each record.
