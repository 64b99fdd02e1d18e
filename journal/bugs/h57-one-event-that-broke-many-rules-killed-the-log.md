# H57: one event that broke the old instances of many rules killed the log

Found by a tester of the fix for [H55](h55-one-rule-of-on-epoch-stopped-its-hub.md), on real processes.

**How it showed.** All nodes were healthy, with heaps of 400 MiB. 1,000 rules like `on epoch expect always not fraud(k != 1) at all` were open for 20,000 epochs, and then one fraud came.
Each hub made millions of broken verdicts before it wrote a record, and ran out of heap. So did each successor, and no rule got a verdict again.

**Cause.** `OldVerdictWindow` counted the epochs that were taken out of their runs, as if each had one verdict. An epoch that one rule had taken out was free for all the others.
Each rule could also take 16 more in every turn, however full the window was, so the verdicts of one step grew with the square of the number of rules.

**Fix.** The window counts bytes: those of each epoch that leaves its run, and those of each broken or undecided verdict for an old epoch. Once it is full, only a group that owes no more than 16 old verdicts may go on.
The others share it, and those that got nothing come first the next time. A hub's verdicts now share equal reasons too, as those of nodes did.

**Test.** `EpochRunsTest.soDoThoseOfManyRulesThatOneEventBreaks` fails without the fix, where the log gets 43,380 failures at once with a heap of 2 MiB.
On real processes the case above killed nothing, and another rule kept up with the ledgers all through the flood. Nor did removing the 1,000 rules, which retires their instances, or a flood of 2,500 rules at 1,200 MiB.

**Cost.** No encoding changed. A hub that catches up with epochs that are over 128 old now gives their broken and undecided verdicts in parts too. During a flood, a rule with a long deadline waits for its turn
if more than 16 of its old instances are decided at once.

**What the window does not count.** The verdicts of the last 128 epochs, and those of the groups that owe at most 16. Both grow with the number of rules, but not with the length of a run.
