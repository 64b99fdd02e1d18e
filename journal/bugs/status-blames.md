# `status` blamed another node for an owner's backlog

Found by the model that [attacked the durable path](h70-attacks-on-the-durable-path.md).

**How it showed.** While an owner was behind on its stored instances, `status` said that they waited for the node whose answers it had yet to apply.

**Cause.** It took the owner's cursor for how far the node had answered.

**Fix.** While that node's news waits at the owner, the instances count as a costly rule's.

**Test.** `StoredAnswersTest.anOwnerThatIsBehindOnAnswersBlamesNoOtherNode`.

**Cost.** None.

**A lower bound passed for a count.** `status` counts only about a thousand of each owner's stored instances that wait for a node. Whether one waits shows only in its row, and to read millions for each `status` would stall the monitor. It now says "at least" when it has stopped early, the console shows `≥`, and the JSON has `waiting_at_least`. `StoredAnswersTest.aCountThatLeavesSomeOutIsCalledALowerBound` shows that. The full count is still missing, as **status-counts**: `allThatWaitForASilentNodeAreCounted` is expected to fail.

**Still open.** Just after a change of the rules, `status` can briefly call a rule costly whose very many instances only wait for a silent node. It was seen once, on busy cores, and no test shows it.
