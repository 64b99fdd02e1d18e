# W103 and W110: the time before a source first served counted as empty

**Found by** a model that tested sources at e2d2d397. Two hours between `place` and the start gave 36,000 false alarms. With long epochs, so did the start of the first.

**Cause.** A source sealed from its first epoch, which was fixed earlier and rounded down.

**Fix.** `FirstWatch` saves when it first served, or the earliest time that a writer states, and earlier epochs are gaps. States that begin off do so after that gap, which would otherwise leave them unknown for good.

**Cost and limits.** Version 6 of the journal. `--no-past` has no such gap. With `"states": "off"`, a first epoch that changes a state counts as watched whole.

**Test.** `CoverageTest`.
