# The least of a field that is not negative had no lower bound beside a gap

A model found it with a checker of its own, in two recorded runs on real processes. It gave a needless `undecided`, and never a false verdict.

**How it showed.** With `fee: int? >= 0`, `min[0,9](fee of A) <= min[0,9](fee of B) + 1` was `undecided` beside a gap, though the left was 1 already and the right could not be below 0.

**Cause.** `Aggregates.whileOpen` used the declaration for a sum, and not for a minimum.

**Fix.** It now does, and so does the oracle. A comparison that the bound decides also gets its verdict before the window ends.

**Test.** `AggregateBoundsTest.norIsTheLeast`.
