# K7: a learnt habit excused a producer's dropped records

**Found by.** A model that read the project's known limits at 67d68aa7.

**How it showed.** With no `"ticks"`, a producer's third long cut passed for a habit, and what it had dropped left no gap. A hole was also excused if another partition woke up just then, even with `"ticks": true`. And the default of `max_outage` excused every hole of under 50 s, though some clients give a record up within seconds.

**Cause.** [No design can tell a pause from a loss](bursts-pass-for-dropped-records.md#why-no-design-can-do-better), and the defaults guessed in favour of a verdict.

**Fix.** `LongPauses` is deleted. Only the settings excuse a hole that the node has seen.

| the source says | a hole is a gap if |
| --- | --- |
| `"ticks": true` | it is over 10 s long, or it is unusual and the brokers failed meanwhile. The partition need not have been steady. A stated `max_outage` excuses a shorter one than that |
| nothing | it is over `max_outage` in a steady partition, each time. The log names `"ticks": false`. With `"cut"`, a partition that wakes up just then still excuses it |
| `"ticks": false` | the brokers were away for over `max_outage` meanwhile |

**A mistake on the way.** At first a hole in ticks did not count after a record that had reached Kafka late, which passed for history. Another model showed that a shipper with a bounded queue drops records in just that way. `DroppedRecordsTest.aHoleInTicksIsAGapThoughTheRecordsBeforeItCameLate` has it. So history without ticks needs `"ticks": false`.

**What no design can mend.** Without ticks, a producer that drops records in a short outage leaves the same bytes as one that had nothing to say. To call every such outage a gap would make each restart of a broker cost verdicts, with producers that lose nothing. So `max_outage` stays an assumption there, and the manual tells how to set it.

**Tests.** `DroppedRecordsTest.onlyTheUsersWordExcusesPausesThatRecur` and the three that follow `nothingExcusesAHoleInWhichTheBrokersMayHaveFailed`. Three tests of habits are deleted with the mechanism. The tests of producers without keys now expect no gap only with `"ticks": false`.

**Cost.** A healthy topic that is written in long bursts, or slowly without keys, has a gap for every long pause until its source says `"ticks": false`. With ticks, a service that stops for over 10 s leaves a gap unless `max_outage` is stated. Both are upgrade steps.
