# P108: with long epochs, a change of rules waited for minutes

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** With `epoch 10s`, a new rule that needed no history started minutes after `apply`.

**Cause.** A partition asks for five seconds' worth of epochs ahead, and a change starts after those. It counted them by the timers' epoch, which is at most 100 ms.

**Fix.** It counts them by the rules' epoch if that is longer. The other readers of the timers' epoch only act more often than they need, or let a node catch up faster.

**Tests.** `QuietChangesTest.withLongEpochsAChangeStartsWithinTwo`.

**Cost.** With long epochs, verdicts now outlast an outage of the control log by five seconds or one epoch, and no longer by 50 epochs.
