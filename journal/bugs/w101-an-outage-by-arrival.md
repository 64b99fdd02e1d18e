# W101: by arrival, an outage was sealed as empty

**Found by** a model that tested sources at e2d2d397. A pause of 8 s made the README's paid sale `broken`.

**Cause.** A source by arrival ignored every hold.

**Fix.** `Outages` ends a failover, a refusal, and a stall or save of over a second as a gap, with the time that writers need to return. That covers a leap of the clocks between two leaders too. Waiting cannot help, since the events have no time of their own.

**Cost and limits.** Such gaps make states unknown. No process can tell an event that the outage delayed from one that was sent then, so all triggers in the gap are `undecided`, as [late ones](late-event.md) are. As matches they still count at their arrival. So the README and the tutorial now use times and a named writer.

**Test.** `CoverageTest`.
