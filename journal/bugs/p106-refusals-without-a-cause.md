# P106: ordinary files were refused with no true cause

Found by a model that tested the tools for authors at `e2d2d397`.

**How it showed.** Two valid ISO 8601 times were said not to be ISO 8601. The refusals of `12,50` and `1.25E+01` did not show the value, and that of a packed file which was cut off gave no cause.

**Cause.** Only the extended form of a time was parsed, with a point. The complaint about a decimal left out the text, and the gzip reader's exception has no message.

**Fix.** The basic form and the comma are read, in posts too. The other refusals quote the cell, or say that the file is cut off.

**Test.** `TraceTest.nullsShortRowsAndOtherFormsOfATimeAreRead`, `aCellThatCouldBeMisreadIsRefused` and `aPackedFileThatIsCutOffIsCalledSo`.

**Cost.** None known.
