# `backtest` misread joined exports, and rows between two stray quotes

Found by a model that tested the fixes of W110, W113 and W116.

**How it showed.** Paid sales were `broken` with status 0 if joined exports with byte order marks had their columns in different orders, or if an inch mark closed a stray quote. With the same columns, such exports were refused.

**Cause.** Only the file's first mark was dropped, so a later header's first name differed. Two stray quotes make a legal cell.

**Fix.** A mark is dropped at the start of any row. A row is refused if two of its lines each have the header's number of cells and a time in the time's column. That is a guess, which misses rows with fewer or more cells.

**Test.** `ExportedFilesTest.joinedExportsMayEachBeginWithAByteOrderMark`, `aByteOrderMarkHidesNoOtherColumns` and `rowsBetweenAStrayQuoteAndAnInchMarkAreNotDropped`.

**Cost.** A table whose cell really quotes a row of that table must be given as JSON.
