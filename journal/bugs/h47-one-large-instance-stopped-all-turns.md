# H47: one large instance stopped the turns of all the others

Found by a tester of the fixes for small heaps, on real processes.

**How it showed.** Instances with a day's deadline kept 70% of a node's room. Ten small ones with no deadline were proved, and got no verdict until most of the others had ended. The ledger was refused meanwhile, and `status` named no rule.

**Cause.** A [turn](u11-instances-with-no-deadline-held-up-other-rules.md) begins only if the next group is likely to fit, and the guess was the size of the last that had left. After a hot key's instance no turn began, so nothing corrected the guess.

**Fix.** The guess is halved every 10 s in which no group has a turn.

**Test.** `LargeTurnTest`. `HostileInputTest` still has seed 946, for which the guess was made.

**Cost.** A round of turns can pause for 10 or 20 s after a large group. That group may evict newer ones for the length of its turn.

At first the guess did not fade while a dead settler prolonged one turn for good, which was [H64](h64-a-dead-settler-kept-a-guess-from-fading.md).
