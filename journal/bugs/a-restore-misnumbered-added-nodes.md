# A restore could misnumber added nodes

A model suspected it from reading `Restore.withNodesOf`.

**How it showed.** Only in a unit test. A backup's deployment has a node `x` whose change of the rules was never logged. The later rules come from another restored cluster, which gave that number to `y`. The restore placed `y` one number further on, so the rules would take `x`'s events for `y`'s.

**Cause.** Later nodes were matched by name alone. Where both sides had logged their nodes, the versions differ, and by its code the restore refused already.

**Fix.** It refuses rules whose numbers differ from the backup's, and says what to do instead. To drop `x` would lose any events that its journal has acknowledged.

**Test.** `RestoredNodesTest`. It was not staged on real processes.
