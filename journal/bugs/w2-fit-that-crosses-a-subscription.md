# W2: a fit that crossed a new subscription gave a wrong `broken`

Found by the review of `79f4c43`.

**How it showed.** With no fault, in 51 of 80 timings at 10 to 40 ms of latency. The rule read two events and a state at one group, and the
rendezvous of one of the events was open already.

**Cause.** A key of the old feed fitted the obligation while the subscriptions to the other two were on their way. The rendezvous forwarded the
obligation, and held back only later epochs, as if the earlier ones were ruled out. A fit in the new feed was then ignored, since the member had
been asked, and the watermark was published before its answer came.

**Fix.** `Member.forwardWaiting` goes by whether the obligation is covered, and not by the state of the one feed that fitted. It is covered only once all its
feeds have begun. Before that it is forwarded whole, and stays uncovered until the member answers.

**Test.** `WatermarkPromiseTest.aFitThatCrossesANewSubscriptionHidesNoMatchOfTheNewFeed`. Without the fix, seeds 250 and 608 of the first 1,000 of the simulator's mode `groups` gave wrong verdicts.

**Cost.** If a fit comes before its obligation is covered, that member's watermark for it and for later obligations waits for one round trip.
No format changed.
