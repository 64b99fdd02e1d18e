# Joined exports and stray quotes were still misread

Found by a model that tested the clients at 32e096cd.

**How it showed.** `backtest` gave a false `broken` if a second export in one file had another column where the type or time had been, or capitals. So it did for two stray quotes in rows that left out their last cell.

**Cause.** A later header was known only by the cells under the first header's type and time. A row inside a cell was known only if it had every cell.

**Fix.** A header is any row with no time that names two of the columns, in any case and with any separators. A row inside a cell need only reach the type and the time.

**Tests.** Two cases of `ExportedFilesTest` fail without the fix: `aLaterHeaderIsKnownWhereverItHasTheTypeAndTime` and `strayQuotesAreNoticedInRowsThatLeaveOutTheirLastCell`.
