# `check` took epochs that a source cannot number

**Found by** a model that tested the language at e2d2d397. With `epoch 1ms` and a source, `check` passed, and `backtest` said only that the first epoch was out of range.

**Cause.** Sources number epochs from 1970, and 10^12 ms had passed by 2001.

**Fix.** `sources.json` is refused with that cause.

**Test.** `SourcesTest.epochsTooShortToNumberFrom1970AreRefused`.
