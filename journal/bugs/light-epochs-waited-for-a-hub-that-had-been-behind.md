# A backlog of light epochs waited 5 s for a hub that had been behind

Found by a model that ran the fault check's `kafka` (seed 579586) and `kafka-cut`.

**How it showed.** After every process was killed, a source sealed 670 epochs at once. Its owner judged 150, then 19 a second for 5 s, and then the other 500 in a second. Both runs failed `on-time-again`, with 8.6 and 9.4 s.

**Cause.** For 5 s after a hub has been behind, the default core's owners [start epochs at twice the speed of the clock](../recovering-from-overload.md), however few instances those have.
That gives the same pattern in virtual time. The real runs did not record whether a hub was behind, and a peer that is short of room sets the same pace.

**Fix.** Meanwhile an owner may always start 4,000 instances a second, unless a peer may be short of room. It still stops while a hub is behind.

**Test.** `CautionTest`. Its 600 epochs took 5 s, and now take under 2.

**Cost.** A hub that is recovering can get up to 4,000 instances a second from each quiet node that has a backlog. If that sets it back, they all stop again. No format changed.
