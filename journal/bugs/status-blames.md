# `status` blamed another node for an owner's backlog

Found by the model that [attacked the durable path](h70-attacks-on-the-durable-path.md).

**How it showed.** While an owner was behind on its stored instances, `status` said that they waited for the node whose answers it had yet to apply.

**Cause.** It took the owner's cursor for how far the node had answered.

**Fix.** While that node's news waits at the owner, the instances count as a costly rule's.

**Test.** `StoredAnswersTest.anOwnerThatIsBehindOnAnswersBlamesNoOtherNode`.

**Cost.** None.

**A lower bound passed for a count.** `status` counts only about a thousand of each owner's stored instances that wait for a node. Whether one waits shows only in its row, and to read millions for each `status` would stall the monitor. It now says "at least" when it has stopped early, the console shows `≥`, and the JSON has `waiting_at_least`. `StoredAnswersTest.aCountThatLeavesSomeOutIsCalledALowerBound` shows that. The full count is still missing, as **status-counts**: `allThatWaitForASilentNodeAreCounted` is expected to fail.

**Still open.** Just after a change of the rules, `status` can briefly call a rule costly whose very many instances only wait for a silent node. It was seen once, on busy cores, and no test shows it.

## Attempts at what is still open

| bug | attempt | outcome |
| --- | --- | --- |
| K54, the count | count every row | `allThatWaitForASilentNodeAreCounted` passed. But 300,000 instances held the monitor for 0.8 s, which is eight epochs, with the store in memory |
| K55, a rule that is costly at a hub | [name the largest searchers](k55-k56-name-more-rules.patch) while a router speaks, but has owed a receipt for 2 s | It named nothing in `HubLimitsTest`, where verdicts were over five seconds late |
| K55 | name them whenever a search is overdue from its whole group | That test passed. But so was a sound rule named whose group was silent, and an operator might abandon it. `noneIsNamedThatOnlyWaitsForASilentGroup` now guards that |
| K56, a rule that is late at a slow owner | the same patch: name a patient instance that has news to judge | It named nothing. `CostlyPastTest.soItIsIfItsOwnerIsTheSlowOne` is 118 epochs late, and is marked |

To an owner, a slow router looks like a group whose members are all late, and `status` lists those members. Only the hub could tell, and it does not know a search's rule.

That `status` gave no answer for 15 s had [a cause that needs no busy cores](status-gave-up-behind-silent-processes.md).
