# A restore left no gap for lost records that were dated ahead

Found by a model that tested the operator's tools at 67d68aa7.

**How it showed.** After a backup, a source acknowledged five payments whose times were ahead, within `max_ahead`. The restore's gap ended when the new cluster started. Their epoch was sealed as empty, and five paid sales were `broken`.

**Cause.** Only the gap of exact writers reached as far as a lost post could.

**Fix.** Every HTTP source that reads times ends that gap `max_ahead` later. So it does after a lost site, an accepted loss, and a `lost_until` in the machines' file.

**Test.** `SourceTermTest.aLostRecordThatWasDatedAheadIsInAGap`.

**Cost.** Those gaps are longer by `max_ahead`, which is a minute by default. A restatement within that time does not outlast it.

## A `max_ahead` that was lowered after the backup (default-4)

Found by a model that attacked this fix with real processes.

**How it showed.** After a backup, payments 140 s ahead were acknowledged under `"max_ahead": "4m"`. `apply` lowered that to 5 s, and the cluster was restored. The gap ended too soon, and five paid sales were `broken`.

**Cause.** The restore kept the later rules, and the gap went by their `max_ahead`.

**Fix.** A journal already notes the version of the settings that it was last written by. What it lacks was taken by those or later ones, so the greatest `max_ahead` among them counts.
The greatest ever was the other option. One generous setting would then have lengthened every later gap.

**Tests.** The lowered cases of the test above, and `SourceChangeTest.eachMaxAheadIsKeptForAJournalThatIsOlderThanItsChange`.

**Cost.** A journal that is lost whole has no note, so there the greatest ever counts. No format changes.

**What is left.** The restored cluster cannot know of a `max_ahead` that was set only by a version which the restore undid, or by an edit of the cluster's own file that has been taken back.
