# stale-first-record: one stale record made a source count all time since its first epoch as watched

A model that tested the sources' fixes at 23900b49 gave it as a lead. A unit test showed it. It was not run on a cluster.

**How it showed.** A source first served a minute after its first epoch. One old record turned the minute's gaps into seals.

**Cause.** `FirstWatch` took any record's time as the start of a history that is whole. With `"states": "off"` it had to, or the states' beginning would have undone an earlier change.

**Fix.** Only a named writer's times vouch for earlier epochs. The manual asks it to post its history in order, and it is sealed only as far as it has stated. Where states begin is now kept apart: the gaps after an early change [keep them](first-restatement.md).

**Cost.** With `"any"`, the time before the first start is a gap even if the writers do send all their history.

**Test.** In `CoverageTest`: `oneOldRecordIsNoHistory`, `aRecordFromBeforeTheFirstEpochVouchesForNoTime` and `anOldChangeOfAStateIsKeptButVouchesForNoEvents`.

## A named writer's stale record

The model that made that fix noted what it left: one old record of a named writer still vouched for all time since, and for the node's other writers too. Yet nobody had asked them for the time between `place` and the first start.

**Fix.** The deployment file says whether the cluster was given no `--first-epoch`. No record then vouches for the time before its source first served.

Where history was asked for, a writer that posts one old record and leaves out the rest sends just what one with a sparse history does. So that counts as before.

**Cost.** A writer that does keep its records from `place` on gets a gap for that time, unless the cluster has a `--first-epoch`. The file has one more member, `no_history`.

**Test.** `CoverageTest.norIsANamedWritersUnlessHistoryWasAskedFor` and `DeploymentFileTest.itKeepsWhetherSourcesWereGivenAFirstEpoch`.
