# P25: `alert` kept asking the same hung processes

Found by a tester of the clients, on real processes.

**How it showed.** While the first three of its `--url` hung, `alert` delivered no broken rule, though the log and the other processes were healthy.

**Cause.** An alert needs its rule's labels. Each try for those began at the first address, and three silences used up its 8 s.

**Fix.** An `Operator` begins each request where its last one ended.

**Test.** `OperatorTest`.

**Cost.** None.
