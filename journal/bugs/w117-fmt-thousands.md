# W117: `fmt` made a refused list a wrong one

Found by a model that tested the tools for authors at `e2d2d397`.

**How it showed.** `[1,000, 5,000]` became `[1, 000, 5, 000]`, which compiles.

**Cause.** The check for thousands reads the spaces that the formatter rewrites.

**Fix.** The formatter runs that check first.

**Test.** `FormatterTest.aListWithThousandsSeparatorsIsRefused`.

**Cost.** None known.
