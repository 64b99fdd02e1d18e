# A journal with a surviving copy took events into a stand-in's gap

Suspected by a model that read the code at e2d2d397.

**How it showed.** Two of a journal's three seats were lost with a site and replaced, while the control log had no majority. The successor caught up from the third seat, and acknowledged an event in an epoch that the stand-in had logged as a gap.

**Cause.** Until it had heard the control log, a process suspected a loss only if its journal was empty.

**Fix.** A replicated journal suspects one whenever most of its seats have been replaced.

**Test.** `LostSiteTest.aSuccessorWithASurvivingCopyTakesNothingBeforeItHasHeardTheControlLog`.

**Cost.** If two seats of a journal were ever moved or replaced, its leader takes no events after a restart until it has reached the control log. Other journals do after five seconds.
