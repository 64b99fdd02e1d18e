# failover-forgets-writers: a successor forgot a known writer, or that one had left

**Fixed.** Found by a model that tested the sources' fixes at 23900b49.

**How it showed.** A source of `"any"` waited for a writer that posts seldom, and its leader was killed. Another writer, which had posted for 8 s, was no longer waited for, and a paid sale was `broken`. One whose `last=true` had got status 200 was known again, and made gaps.

**Cause.** The known writers were saved only with a seal.

**Fix.** Each entry has the writers that have changed. A successor lays those that are newer than the last seal over that seal's.

**Cost.** The writer's name and about 14 bytes in each entry of such a source, within version 6 of the journal.

**Test.** `CoverageTest.aSuccessorKnowsWhoCameAndLeftSinceTheLastSeal`.
