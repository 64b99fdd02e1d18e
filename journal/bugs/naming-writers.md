# naming-writers: a change from "any" to a list made every later epoch a gap

**Fixed.** Found by a model that tested the sources' fixes at 23900b49. It came with a1339bfe, and needed no fault.

**How it showed.** After `"writers": "any"` was changed to a list, or the source to `"arrival"`, all epochs ended as gaps once `max_lateness` had passed. An unpaid sale was `undecided`. The node also stayed behind by its downtime.

**Cause.** `LiveSource.begin` read the known writers and their clock from the journal whatever the source now was. Only a source of `"any"` brings them up to date.

**Fix.** A source drops what its kind does not keep. It costs nothing.

**Test.** `CoverageTest.aSourceThatIsNoLongerOfAnyForgetsItsWritersAndTheirClock`.
