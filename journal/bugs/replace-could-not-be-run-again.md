# `replace --give-up` could not be run again

**Found by** a model that tested the operator's tools at 00813cf4. Replica sets waited for a dead machine. After a plain `replace`, or one that was killed, `replace --give-up` said that there was no such machine, and events stayed refused.

**Cause.** The command writes the deployment file before it tells the survivors, and looked for the lost processes by the old machine's name.

**Fix.** If that machine is not in the file, and the new one is there at that address with only successors on it, the command changes nothing, and tells the others of those processes.
At first any unknown name passed for the old machine's, as a tester saw. So `replace` notes it in `replaced-by-NEW`, beside the deployment file.

**Test.** `CommandsTest.givingUpReplacesTheMachineEvenIfSomeSurvivorsDoNotAnswer`.
