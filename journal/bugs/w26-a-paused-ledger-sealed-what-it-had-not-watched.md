# W26: a paused `WallClockLedger` sealed epochs that it had not watched

Found by a tester of the clients, on real processes.

**How it showed.** A ledger's process was stopped for 3 s. When it went on, it sealed 30 epochs as empty, and a sale that had been paid after 100 ms was `broken`. A kill of the same process gave `undecided`.

**Cause.** It declared a gap only when it started and stopped. Whatever passed between two looks at the clock was sealed.

**Fix.** If it has missed a whole epoch, it declares a gap from the open epoch through the present one. It goes by the wall clock alone, since the monotonic one stands still while a machine is suspended. So a step forward is a gap too.
At first it compared the clock with the open epoch, which is one ahead after a gap, and a second tester got a short pause past that. It now remembers when it last looked. A third found that a look before the origin counted as one in epoch 0.
A gap makes states unknown, and `needsRestate()` tells the source.

**Tests.** `WallClockLedgerTest.aPauseIsAGapWithBothEpochsThatItSawOnlyPartOf` and the two after it. `sealsEachEpochOnceItIsOver` had expected the seals of three unwatched epochs, and now ticks in each.

**Cost.** A pause of 100 to 200 ms or more, such as a long collection, makes the instances that needed those epochs `undecided`. A source whose states are read must ask `needsRestate()` now and then.
