# The attack `dense-windows` on the new core

## The problem

With `--core new` and seed 91334 the attack fails one check: "the status never named costly, though 0 were late and 15000 given up". We guessed that the new core had missed a costly rule.

## What the record showed

The rule `costly` has 30,000 instances, in epochs 121 to 220, with windows of 200 epochs.

| epochs | verdict | when |
| --- | --- | --- |
| the first 50 | `broken` | 0.15 to 0.32 s after the epoch that proves it was acknowledged, in a sample of every third epoch |
| the last 50 | `undecided` | half a second after the operator abandoned the rule, at about epoch 341. Their windows end in epochs 371 to 420 |

So the rule is never late on the new core. `status` names a rule whose instances "are late because of what their rule costs", and that fires `ObligoRuleCostly`. To name this one would be a false alarm.

## The choice

Neither the program nor the check was changed, so **the attack still fails on the new core**. We think that the check is wrong. It asks for the name if any instance was given up, even one that was not due.

We propose this for `check_costly` in `attack_checks.py`, for somebody else to judge:

```python
dropped = [instance for instance, o, received in heard
           if received and received.verdict != o.allowed[0] and o.due_at < removal["at"]]
```

A rule that lost a verdict by being late must then still have been named. Only instances that no monitor could have decided yet are left out. With that change, the same record keeps every promise.

## The outcome

A model that had not written that proposal met the same failure at `b7d53136`, with seed 595178: none was late, and 2,844 were abandoned before they were due. It agreed, and the check now has that line.

That run also showed that the check of reasons searched the key's 30,000 events again for each thing that a reason says. It had not ended after 25 minutes. Instances with the same question now share its answer, and the whole check takes 10 s.
