# W44: after a pause, `WallClockLedger` saved events in a later epoch

Found by a tester of the clients, on real processes.

**How it showed.** A till's process was stopped for 0.4 s. It then recorded a sale, and the bank recorded its payment at once. The sale was saved one epoch after the payment, and was `broken`.

**Cause.** The fixes of [W26](w26-a-paused-ledger-sealed-what-it-had-not-watched.md) and [W28](w28-a-restatement-left-keys-on.md) ended the present epoch as a gap there and then, as a start always had. What was recorded in the rest of it went into the next.

**Fix.** It no longer runs ahead of the clock. An epoch that it missed in part stays open, and ends as a gap when its time is over. `restate` needs an epoch with no events, so it waits for the next,
and so does `start` if its predecessor has ended the present one. A second tester cut that wait short with an interrupt, which is now left for the caller (`anInterruptDoesNotEndAnEpochEarly`).
The wait itself is [W46](w46-a-restatement-holds-up-those-who-record.md).

**Tests.** `WallClockLedgerTest.anEventIsSavedInTheEpochInWhichItIsRecordedWhateverCameBefore` fails without it. Seven cases of that class had pinned the moved events or the early gap, and now pin the right epochs.
A review found that two of them had lost what they guarded, and added three cases that guard it again.

**Cost.** `restate` can hold up every thread that records for one epoch, and `start` can take that long. No format changed.
