# A Python writer vouched for the time that its clock leapt over

Found by a model that tested `c0e0b436`.

**How it showed.** The clock of a `WallClockWriter` was 8 s ahead for one second, and was then set right. 19 of 100 paid sales were `broken`, and 14 of those had been paid while the clock was right again. With no leap, all were met.

**Cause.** The writer's time never goes back. Its first post after the leap promised that nothing had happened in the next 8 s, and what then happened was given the time at their end. The Java ledger makes such a step a gap.

**Fix.** Each reading is held against the monotonic clock. If the writer's time gains over 0.1 s on that, what it leaps over is a gap. The same run now has 81 `met` and 19 `undecided`.

A clock that stays wrong for longer than it is ahead still gives records wrong times outside that gap, as it does in Java. Nothing tells a leap from a correction.

**Test.** `PythonWritersTest.theTimeThatItsClockLeapsOverIsAGap`.

**Cost.** A step that corrects a slow clock leaves a gap too, and so does a machine's sleep.
