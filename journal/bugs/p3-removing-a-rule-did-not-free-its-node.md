# P3: a 429 advised removing a rule, and that freed nothing

Found by the review of `79f4c43`.

**How it showed.** A node that was full of instances with a deadline of a day went on refusing every event after their rule was removed.

**Cause.** Open instances finish under their own version, and nothing could end them unless their rule happened to be late.

**Fix.** The refusals, `status` and the alert now name `rules apply --abandon RULE` ([W4](w4-a-change-of-rules-gave-up-instances.md)), which ends
the instances and cancels their obligations. It also works after the rule has been removed.

**Tests.** `SmallHeapTest.aFullNodeSaysHowToAbandonARuleAndThatMakesRoom` follows the advice on real processes. `AbandoningTest` does so
for a full owner and a full settler, after seeing that the removal alone is not enough.

**Cost.** None beyond W4's.
