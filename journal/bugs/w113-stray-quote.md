# W113: `backtest` dropped the rows after a stray quote

Found by a model that tested the tools for authors at `e2d2d397`.

**How it showed.** 90 of 100 paid sales were `broken`, and the status was 0.

**Cause.** The parser lets the end of the input close a quote.

**Fix.** A marker row follows the table, and a cell that swallows it is refused. So is a tab-separated cell with both a line break and a tab, which two stray quotes make.

**Test.** `TraceTest.aStrayQuoteIsRefused`.

**Cost.** A tab-separated table whose cell really holds both must be saved as CSV.
