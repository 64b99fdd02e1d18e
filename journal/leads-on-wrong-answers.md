# Leads on wrong answers

Models that read release 0.3.0 left these suspicions. Another looked up what has become of each, in the journal and in the code.

| lead | outcome |
| --- | --- |
| A Kafka backlog, or a second reading, goes by later settings | [Fixed](bugs/w303-a-topic-was-read-by-later-settings.md) |
| A second restore brings back an undone change | [Fixed](bugs/a-second-restore-brought-back-an-undone-change.md) |
| Reordering named writers reverses events | [Fixed](bugs/w311-a-change-of-the-list-reversed-events.md) |
| A `deflate` post has another effect at a relay | [Fixed](bugs/w309-a-relay-changed-a-request.md) |
| A partition that wakes excuses a hole in ticks | [Fixed](bugs/k7-a-habit-excused-dropped-records.md) |
| A fenced sole replica looks healthy | [Fixed](bugs/k9-a-leader-alone-in-sync-was-believed.md) |
| A restart of Alertmanager hides a break, and all alerts go in one body | [Fixed](bugs/w314-a-new-break-paged-nobody.md) |
| PostgreSQL's `t` does not fit `true` | [Fixed](bugs/w313-a-padded-value-fitted-nothing.md) |
| A silent writer changes verdicts, since over 4,096 open gaps are merged | True, but none becomes false. See below |

## Merged gaps

While one exact writer is silent, no epoch is sealed, so the gaps that another declares stay open. Beyond 4,096 the earlier half become one gap, from the first to the last. That only adds unknown time, so a verdict can become `undecided`, and never another `met` or `broken`.
`ExactWritersTest.aSilentWriterMayJoinAnothersGapsButLosesNone` shows the second, and the marked test beside it the first, as **merged-gaps**. Some bound is needed, since the gaps are in the heap and in each checkpoint.
