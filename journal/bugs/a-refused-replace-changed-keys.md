# A refused `replace` changed keys

Found by a model that tested the operator's commands at 32e096cd, by reading.

**How it showed.** `replace` with a bad host exited with 2, but had given the machine's processes keys of a generation that the deployment file did not have.

**Cause.** The new deployment was checked only as it was written, after the keys.

**Fix.** It is checked as it is made, as those of `move` and of an added node are.

**Test.** `CommandsTest.replaceMovesOnlyTheLostMachineAndCertifiesItsProcessesAnew`.

**Cost.** None.
