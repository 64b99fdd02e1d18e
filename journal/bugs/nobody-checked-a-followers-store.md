# Nobody checked a follower's state store

Found by the model that built the state store. A model that read the use of libraries at e2d2d397 suspected the case of a missing file.

**How it showed.** A follower's store had a flipped bit, or lacked a file, and a minute later it was not mended. So damage could gather until no replica had a sound copy.

**Cause.** Only a leader's monitor reads rows.

**Fix.** Each replica checks one file after another against its checksums, and treats a failure as it does a failed read: it fetches another's copy. A local journal has nobody to fetch from, and checks nothing.

**Test.** `ReplicatedStateStoreTest.aFollowerMendsAStoreThatNobodyReads`.

**Cost.** Each replica of a store reads at most one file a second, and about 2 MB a second on average.
