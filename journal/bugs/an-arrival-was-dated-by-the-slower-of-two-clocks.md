# An arrival was dated by the slower of two clocks

Found by a model that tested the operator's tools after 0.3.0, beside [the votes of one machine](one-machines-clock-had-several-votes.md).

**How it showed.** Of three machines, one was dead and one's clock was 10 s slow. The third restarted, and so forgot the dead one's clock, as it does after ten minutes. Its source by arrival then dated every event 10 s early. A sale at an exact source, which was paid there 2 s later, was `broken`.

**Cause.** Of two clocks a process goes by the earlier, since to lag costs only time. That is true of seals. [It was not true of `max_ahead`](h307-a-slow-clock-refused-good-records.md), nor is it of a time of arrival.

**Fix.** While the two differ by over a second, a post by arrival gets status 503. That leaves a gap, as every refusal does, and so does the leap once the slow clock is mended or outvoted.

To save the post in a gap was the other way. But such an event is taken to belong to its epoch or an earlier one, and this one may belong to a later one.

**Test.** `DisputedClocksTest.noRecordIsDatedByItsArrivalWhileHalfOfTheClocksAreSlow`.

**Cost.** With one machine away and one clock over a second off, such a source takes nothing until either is mended. That is so for a fast clock too, where the earlier time had been right, since nothing tells the two cases apart.
