# H117: a machine whose address came late was never started again

Found by a model that tested faults of the machine at e2d2d397.

**How it showed.** `machine` started a moment before its address was set, and exited with 2. The unit does not restart on 2.

**Cause.** A port that could not be had was bad input.

**Fix.** `machine` exits with 1 then, so the unit tries again. `up` keeps status 2, since somebody is there to read it.

**Tests.** `CommandsTest.aMachineThatCannotListenYetEndsWithAStatusAtWhichItIsStartedAgain`.
