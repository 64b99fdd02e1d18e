# U8: a leap while all other ledgers are silent delays changes of rules

**Still open.** If one ledger's clock leaps while all others are silent, and epochs do not count from 1970, a change of rules can wait for up to 28 hours. A way round: begin with `--first-epoch now`, or lower `max_lead_epochs`.

Found by the review of `79f4c43`.

**Fixed where epochs count from 1970, and open elsewhere.** There an epoch is a time, so a history is never ahead of the clock and a leap is. An owner that no second ledger agrees with now goes no further than the time of day
(`ClockThrottleTest.norDoesItIfEpochsAreTimesOfDay`). A wrong clock at the process can only make such a lone catch-up slow. Giving grants back, which the control log once did, could never help: the leap's epochs are logged, not merely granted.
The rest of this entry is about other clusters, where no fix is possible in the throttle, or without a change to what a version of the rules means.

**How it shows.** If one ledger's clock leaps while no other is sending, its owner follows it at once. A change of rules begins after the last epoch that any owner has started, so it may then wait for up to `max_lead_epochs`, or 28 hours. No verdict is wrong or lost.

**Cause.** `ClockThrottle` cannot tell such a leap from one node's history being fed at full speed. The batches are the same, and so is all that the other journals say.

**Why it stays.** A history that is fed alone must get its verdicts, so the leap's far epochs get theirs, under the rules in force. A verdict is never reversed, and its version follows from its epoch alone. So the next version must begin after them.
The test below and `silentOrUnreachableLedgersHoldNobodyBackForMoreThanASecond` show this: they give the throttle the same first twelve epochs, and one needs it to have followed where the other needs it not to.

**What was tried.** A build kept an owner that no second ledger agrees with to the clock's pace. The marked test then passed. But a history of 100,000 epochs that was fed alone had come only to epoch 116 where it had been done, and would have taken nearly three hours. It was not kept.

**What was considered.** None of this was built.
- Hold an owner that is far ahead of the timetable and has gone back to the clock's pace. A lone node that is fed its history and then goes live does the same, and its verdicts would be hours late, which is worse.
- Let a version begin at another epoch for each owner. That would fix it. Records, checkpoints, `explain` and subscribers all find a version from an epoch, and rules of `on epoch` would still leap.

A deployment whose ledgers follow the clock can refuse the leap, with a small `max_lead_epochs`.

**Test.** `ClockThrottleTest.aLeapDuringASilenceDoesNotLeaveItsOwnerFarAheadOnceTheOthersSendAgain` is expected to fail.
