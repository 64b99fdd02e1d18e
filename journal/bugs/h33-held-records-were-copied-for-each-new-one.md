# H33: held records were copied again for each new one

Found in a review of the fix for U10.

**How it showed.** Behind 2 MiB of records that were held at [the horizon](u10-a-restored-partition-judged-by-old-rules.md), 100 small records took 1 GB of copying at each replica. Records pile up like that for as long as another partition is away.

**Cause.** With each segment, `OwnerState` copied all that it held, only to find that the first record still had to wait.

**Fix.** Held records wait untouched until the horizon moves, or a change of rules takes a step.

**Test.** `LeaseTest.recordsThatAreHeldBackAreNotCopiedAgainForEachThatFollows`.

**Cost.** None.
