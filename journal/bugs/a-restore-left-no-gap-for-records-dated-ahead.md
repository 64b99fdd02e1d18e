# A restore left no gap for lost records that were dated ahead

Found by a model that tested the operator's tools at 67d68aa7.

**How it showed.** After a backup, a source acknowledged five payments whose times were ahead, within `max_ahead`. The restore's gap ended when the new cluster started. Their epoch was sealed as empty, and five paid sales were `broken`.

**Cause.** Only the gap of exact writers reached as far as a lost post could.

**Fix.** Every HTTP source that reads times ends that gap `max_ahead` later. So it does after a lost site, an accepted loss, and a `lost_until` in the machines' file.

**Test.** `SourceTermTest.aLostRecordThatWasDatedAheadIsInAGap`.

**Cost.** Those gaps are longer by `max_ahead`, which is a minute by default. A restatement within that time does not outlast it. If `max_ahead` was lowered between the loss and the return, the lower one counts.
