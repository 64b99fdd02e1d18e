# Late events filled an open epoch

Found by the model that fixed W121, which makes all of a lost site's backlog late.

**How it showed.** In a unit test, late records filled an open epoch to its limit, and a record of that epoch's own time was refused for good.

**Cause.** Late events took any room that an epoch had.

**Fix.** They go to the first open epoch that they leave half empty, or that has nothing else.

**Test.** `LiveSourceTest.aFloodOfLateEventsLeavesRoomForAnEpochsOwn`.

**Cost.** A flood of them is spread over twice as many epochs.
