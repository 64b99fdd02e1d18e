# The first fix of W303 dropped optional fields, and hid bad records

Found by a model that attacked that fix. Neither was in a release.

**How it showed.** A pointer was applied for an optional field while its topic had a backlog, once with a new rule and once to mend a halt. The backlog was saved without the field, and 30 and 20 verdicts were falsely `broken`. And a bad record near a change was passed over with no gap.

**Cause.** If both settings made events, the former's won unseen. If one found a flaw, the other won, even where it only passed the record over.

**Fix.** The two readings are [compared](../reading-by-the-settings-of-its-time.md). The one with more fields counts, and a conflict is a gap. A flaw stands against a reading that passes the record over, on its own side of the change by Kafka's timestamp.

**Tests.** `FormerReadingTest.ofTwoReadingsTheOneWithMoreFieldsCounts` and `aBadRecordIsNotPassedOverByTheOtherSettings`.

**Cost.** Messages that the two settings read differently, as after a change of `zone`, are gaps when they are read after the change. After a restore, an event can have an optional field that it first lacked.

The same model showed that a restore [went by a later `ticks` or `repeats_within`](kafka-3-later-assumptions.md).
