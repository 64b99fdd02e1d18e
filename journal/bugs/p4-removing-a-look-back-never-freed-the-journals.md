# P4: removing a long look-back never freed the journals

Found by the review of `79f4c43`.

**How it showed.** After a rule that looked back 30 days was removed, journals still began at epoch 0, restarts included.

**Cause.** `Plans` kept the longest look-back of every version that it had compiled, and a monitor always compiles the first.

**Fix.** The low watermark counts only the version in force at the owner's oldest epoch and the later ones, each from its own start. A look-back that returns starts as late as any other that is new, so it needs nothing older.

**Test.** `LookBackTest`. Its first case fails without the fix, and its second guards the look-back that returns.

**Cost.** None while the cluster runs. A copy of the log from before the removal needs the long past, so it can no longer be put back alone once that is trimmed.
