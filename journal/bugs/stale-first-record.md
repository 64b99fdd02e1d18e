# stale-first-record: one stale record made a source count all time since its first epoch as watched

**Fixed for late records of `"any"`, and otherwise open.** A model that tested the sources' fixes at 23900b49 gave it as a lead. A unit test showed it. It was not run on a cluster.

**How it showed.** A source first served a minute after its first epoch. One record from before that epoch turned the minute's gaps into seals.

**Cause.** `FirstWatch` took any record's time as the start of a history that is whole.

**Fix.** With `"any"`, a late record vouches for no time. It costs a gap, from the first epoch to the first record in it, where unnamed writers do send all their history.

**Test.** `CoverageTest.aRecordFromBeforeTheFirstEpochVouchesForNoTime`.

## What is open

A stale record still counts as the start of history if it lies after the first epoch, is a named writer's, or changes a state that begins off. It looks just like a history of one record, or a shipper's backlog. To tell them apart, a writer would have to say where its history begins.

`CoverageTest.oneOldRecordIsNoHistory` is expected to fail.
