# U11: a false match left an obligation counted as deferred

Found by the review of `79f4c43`.

**How it showed.** It was found by reading. An owner stops catching up while it counts 50,000 obligations as deferred.

**Cause.** The answer that ends a deferral may fail the check of its fingerprint. The obligation is then asked again, which clears its flag, but its table was not
told. If the repeat had no match and was not deferred, the count stayed too high until the obligation was dropped.

**Fix.** A repeated obligation announces itself to its table, as any other change does.

**Test.** `FalseMatchTest`. The simulator's audit of sleeping instances checks the count too.

**Cost.** One more turn for the readers of an obligation that had a false match. No format changed.
