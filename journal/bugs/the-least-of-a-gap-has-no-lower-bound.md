# The least of a field that is not negative has no lower bound beside a gap

**Still open.** A model found it with a checker of its own, in two recorded runs on real processes. It gives a needless `undecided`, and never a false verdict.

**How it shows.** With `fee: int? >= 0`, `min[0,9](fee of A) <= min[0,9](fee of B) + 1` is `undecided` beside a gap, though the left is 1 already and the right cannot be below 0.

**Cause.** `Aggregates.whileOpen` uses the declaration for a sum, and not for a minimum.

**Why it is not fixed.** The fix changes verdicts, so the oracle and the samples would have to follow. Only a comparison that the bound of 0 decides gains.

**Test.** `AggregateBoundsTest.norIsTheLeast` is expected to fail, as **least-of-a-gap**.
