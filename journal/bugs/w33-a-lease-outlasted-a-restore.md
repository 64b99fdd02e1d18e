# W33: a lease on the declarations outlasted a restore that brought back others

Found while writing W30's fix, and shown with real sockets and disks.

This is what the fix of [W30](w30-an-event-was-saved-by-an-undone-declaration.md) left.

**How it showed.** The log declared `claim(id)`, and was put back to a copy of an earlier history that declares `claim(id, of)`. It answered again within five seconds.
A node then saved such a claim without `of`, under the undone code, and the rule that expected it was `broken`.

**Cause.** Only a change of rules waited for old leases to end, and this restore needed no change.

**Fix.** If partition 0 has added events, it does not finish its check for a restore until its process is 5.5 s old. Until then no restored partition logs a verdict, and nothing is said about the rules.
So whatever is saved under an old lease is saved before the restore has taken effect, like any event from before it.
A copy with no added events need not wait: no rule reads one until a change declares it, and that change waits.

**What it assumes.** The log is put back [as documented](../../docs/runbook.md#a-journal-or-the-log-has-lost-data), so its processes start anew. Machines that get their memory back cannot know when that was. They must have been away for six seconds.

**Test.** `UndoneEventsTest.aLogThatComesBackWithOtherDeclarationsOutlastsWhatNodesWereToldBefore`.

**Cost.** Once events have been added, a cold start of partition 0 takes at least 5.5 s. So does a failover to a process that has only just started. No format changed.
