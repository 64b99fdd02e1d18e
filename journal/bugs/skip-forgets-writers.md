# skip-forgets-writers: `skip` forgot the healthy writers with the lost one

**Fixed.** Found by a model that tested the sources' fixes at 23900b49.

**How it showed.** One of two known writers died, and the operator ran `skip --as gap`. The other shipped every 8 s, and was no longer waited for. A sale that was paid 3 s after the skip was `broken`.

**Cause.** Any declared gap cleared all known writers.

**Fix.** `SteadyWriters.skipTo` moves every writer to the gap's end, and forgets the lost. One that is silent but not lost yet may be between two posts. It is forgotten only if its silence reaches `max_lateness`.

**Cost.** After a skip that comes before a dead writer is lost, the node waits for the rest of `max_lateness`, with no further gap.

**Test.** `CoverageTest.aSkipGivesUpALostWriterAndKeepsAHealthyOne`.
