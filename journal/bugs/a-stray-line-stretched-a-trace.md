# One stray line stretched a trace over decades

A model that tested input at e2d2d397 gave it as a lead.

**How it showed.** With one line dated 2000 or 2099 in a trace of three, `backtest` took from 11 s to over a minute.

**Cause.** The files are taken to cover all the time between their first record and their last, and each of those epochs is ended.

**Fix.** A trace with eleven empty months on end is refused, which includes a year that is off by one, and the error names a line on each side. Years before `--first-epoch` do not count.

**Cost.** A trace that truly has such a silence must be split, or be given a tick. A stray line that is nearer still stretches a trace.

**Test.** `ExportedFilesTest.aStrayLineOfAnotherYearIsNamed`.

Two other leads did not reproduce on that trace, on either core. No reason of three rules with `nodes(...)` was empty. Each that said "no paid" of a window with a gap named the gap too.
