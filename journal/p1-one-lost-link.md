# P1: one lost link stalls a node's verdicts, and no alert fires

**Open. No fix has been tried yet.**

**How it shows.** A node's leader and its partition's leader lose each other, and both reach everybody else. The node's verdicts stop until the link is back. None is lost. Only "waiting on it" in `status` shows anything.

**Cause.** Both keep their lead, since each has its majority, and records have no other route. How far a node is behind counts the epochs that it has started, and not those that are logged.

**What to try.** Hand the journal's lead to a replica that reaches the hub, and count the last logged epoch in how far a node is behind.

**Test.** `LostLinkTest.verdictsComeByAnotherRoute` is expected to fail.
