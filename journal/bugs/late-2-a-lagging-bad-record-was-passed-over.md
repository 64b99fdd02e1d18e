# late-2: a lagging producer's bad record was passed over after a change

Found by a model that attacked [the reading by former settings](../reading-by-the-settings-of-its-time.md). It was in no release.

**How it showed.** A producer lagged by 40 s, and gave Kafka its records' own times. After `apply` it sent five bad payments in the new form. They left no gap, and their sales were `broken`.

**Cause.** If the later settings found a flaw and the former passed the record over, Kafka's timestamp decided. But that cannot tell such a producer from a backlog.

**Fix.** The record is a gap at its time, if the later settings may have taken it for an event of a type that the source had before. A gap for every such flaw would have been simpler. But after a change of `type`, each old tick has one, and so may each old record that a new entry selects.

**Test.** `FormerReadingTest.aBadRecordThatMayBeInTheNewFormIsAGap`.

**Cost.** If one change both adds a type and alters what selects an old one, old records that are bad as the new type are gaps too.
