# core-3: a cluster that began with `--first-epoch TIME` had no times

Found by a model that tested the core with real processes.

**How it showed.** With ledgers, and a first epoch ten minutes ago, verdicts had no `time`, and `since` was refused.

**Cause.** `DataFolder.create` moved every timetable so that its first epoch began at the birth. Epochs count as times of day only if the origin is near 1970, which then held for `now` alone.

**Fix.** The option knows what it was given. A number's epoch begins now, and a time's at that time. `create` moves only a timetable that begins at 0.

**Test.** `FirstEpochOptionTest`.

**Cost.** None. A cluster that was born so keeps its timetable, since nothing stored tells a time from a number.
