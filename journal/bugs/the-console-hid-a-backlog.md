# The console gave an all-clear after a backlog

Found by a model that tested the clients at 32e096cd.

**How it showed.** A writer shipped two hours of records, and 30 sales were logged as broken. "Last hour" said that none was.

**Cause.** The log has no times of logging, so the list dated verdicts by the epochs of those around them. All that is logged while a partition is behind then looks old.

**Fix.** Each replica notes, to 10 s, when it saw its partition grow. The list begins at the earlier of the two places.

**Tests.** `FiguresAgreeTest.theVerdictsOfABacklogCountAsJustLogged` fails without the fix. `ConsoleListsTest` sends a backlog to stand for time that has passed, so it now restarts the log before it looks. Its assertions are the same.

**What is left.** The notes are in memory, and reach back for over a day. For the time before the leader's process started, the epochs still decide. Times in the log itself would need a new format of its blocks.
