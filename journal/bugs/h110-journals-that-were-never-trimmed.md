# H110: journals that were never trimmed

**Fixed.** Models that tested the new core at e2d2d397 found three ways, none of which takes a fault.

## After a step at a large group was decided at once

**How it showed.** With nothing open since epoch 12,007, the journals still began at 10,207 in epoch 42,007.

**Cause.** A new step opens cursors at the two keepers of its share, and is also asked directly. If that answer decides it first, the keepers never get a question. A keeper follows its members only by the keys of the questions that it has had, so those cursors never moved, and the cluster's low watermark stayed with them.

**Fix.** A keeper that has had no question for 10 s follows any query that the rules ask of its group. To let the owner pass over such a cursor would have been cheaper, but a later question would then have been followed from epochs that the journals had dropped.

**Cost.** The members feed that share's keys, as they would have if the step had been asked.

**Test.** `TrimmingTest.aStepAtALargeGroupThatIsDecidedAtOnceHoldsNoJournalBack`.

## At a closed node

**How it showed.** A closed node in a group had saved no event, and its journal grew to 9.6, 19.5 and 29.4 MiB over the thirds of a run.

**Cause.** A log was cut only after a command of batches. A closed node still stores obligations, and all those commits lie after its last batch.

**Fix.** Its monitor goes on releasing epochs beyond the close. Once that is a retention beyond it, and more than a segment has piled up, the log is cut at its last command, after the store has flushed that far.

**Cost.** Such a journal then has none of its events, so `explain` cannot show them, and a closing batch that is sent again gets status 409. An open node's epochs of that age fare alike.

**Test.** `ReplicatedStateStoreTest.aClosedJournalDropsItsCommitsOnceItsRetentionIsOver`.

## For a look-back after a switch of cores

**How it showed.** A journal reached back 70,000 epochs where the rules read 36,000.

**Cause.** The old core's checkpoint must stay until each inherited instance is decided or stored. That was tested by comparing the first epoch that may be *read* with the epoch of the last inherited *instance*, and the two lie a look-back apart.

**Fix.** It is compared with the first epoch that this instance may read. That costs nothing.

**Test.** `InheritanceTest.aLookBackDoesNotProlongTheWaitForInheritedInstances`.
