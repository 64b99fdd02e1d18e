# U8: a leap while all other ledgers are silent delays changes of rules

**Open. No fix has been tried yet.**

**How it shows.** If one ledger's clock leaps while no other is sending, its owner follows it at once. A change of rules begins after the last epoch that any owner has started, so it may then wait for up to `max_lead_epochs`, or 28 hours. No verdict is wrong or lost.

**Cause.** `ClockThrottle` cannot tell such a leap from one node's history being fed at full speed.

**Test.** `ClockThrottleTest.aLeapDuringASilenceDoesNotLeaveItsOwnerFarAheadOnceTheOthersSendAgain` is expected to fail.
