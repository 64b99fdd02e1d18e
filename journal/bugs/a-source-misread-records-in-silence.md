# A source misread three kinds of input in silence

**Found by** models that tested sources and clients at e2d2d397. Each got status 200, and could give a false verdict.

**Cause.** A type that differed only in case was passed over. `fields` at a string made every optional field absent. A `?writer=` such as `bank:1` was replaced by its address.

**Fix.** The first two are refused with their cause. Any name tells a writer apart.

**Test.** `RecordJsonTest`, `CoverageTest`.
