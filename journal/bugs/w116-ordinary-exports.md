# W116: `backtest` misread ordinary exports

Found by a model that tested the tools for authors at `e2d2d397`.

**How it showed.** Seven kinds of export gave wrong verdicts in silence.

**Cause.** A second header was passed over as an undeclared type, and every file counted as another writer.

**Fix.** A second header that differs is refused, and so is a file beside its `.gz`. Still open: `1.500` for thousands, a time rounded to `1.79907E+12`, a last row that is cut off, `\N` for null, and no column for an optional field.

**Test.** `TraceTest.joinedExportsWithOtherColumnsAreRefused` and `aFileBesideItsPackedCopyIsRefused`.

**Cost.** A packed file with other records than its namesake must be renamed.
