# H111: checkpoints filled a journal

**Fixed.** A model that tested the new core at e2d2d397 found it.

**How it showed.** With a look-back of an hour and a state, 2 MiB of events took 166 MiB of each replica's disk.

**Cause.** A checkpoint has every change of a state within the look-back, one was saved every 300 epochs, and the journal keeps all that lie within the look-back. So the size grew with the square of the window.

**Fix.** After a checkpoint of more than 4 KiB, the next waits until it frees a quarter as many epochs as it keeps. A disk that runs short gets one at once. A checkpoint of only the values at the start of the look-back would be smaller still, but every failover would then read the whole look-back before it could answer about a state.

**Cost.** Such a journal keeps up to a quarter more of the window, and a successor reads up to a quarter of the window to bring its states up to date, where it read 300 epochs. That time was not measured.

**Test.** `TrimmingTest.aLongLookBackSpansFewCheckpointsOfAChangingState` counted 22 checkpoints before the fix, and allows 6. The run that showed it now leaves 8.2 MiB.
