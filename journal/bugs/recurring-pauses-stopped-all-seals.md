# Pauses of the connector that recurred stopped all seals

**Found by.** A model that tested the fix of W104.

**How it showed.** While the connector was paused for 5 s in every 12, no verdict came in 110 s, though every message was saved.

**Cause.** Each outage of 5 s renewed the waits for all earlier ones, with no bound. The manual promises at most a minute.

**Fix.** No renewal takes a wait past the moment when the brokers have answered for a minute in all since its outage. Each outage is now kept by itself, since an earlier one no longer stands in for it. Each counts as a second of answers, so about 60 are kept at most.

**Test.** `UnseenTopicTimeTest.pausesThatRecurHoldAnEpochOnlyUntilTheBrokersHaveAnsweredForAMinute`.

**Cost.** Under such pauses, verdicts lag by about a minute and a half. A producer that misses every chance to connect within that minute is late.
