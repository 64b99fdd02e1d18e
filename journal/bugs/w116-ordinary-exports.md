# W116: `backtest` misread ordinary exports

Found by a model that tested the tools for authors at `e2d2d397`.

**How it showed.** Seven kinds of export gave wrong verdicts in silence.

**Cause.** Each could be read in some way, so it was. A second header was an undeclared type, a packed copy another writer, and a missing cell or column an absent value.

**Fix.** `\N` is an absent value. The others are refused: a second header that differs, a file beside its `.gz`, `1.500` for a field with fewer decimals, a time such as `1.79907E+12`, a short last row with no line end, and a field with no column.

**Test.** `TraceTest` has a case for each.

**Cost.** Some tables that were read rightly are refused too, such as one with no column for an optional field that is always absent.

**What no reader can tell.** A file that is cut inside its last cell is a legal table, since the last row needs no line end. And `1.500` is a right value for a `decimal(3)`.
