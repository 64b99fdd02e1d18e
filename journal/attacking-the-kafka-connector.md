# Attacking the Kafka connector

A model that did not write it tested [who leads](bugs/w208-a-deposed-broker.md), [dropped records](bugs/w203-producers-dropped-their-batches.md) and the sink's topics against K5 and K20 to K22. Each run was made once, on four cores of a busy machine.

## What held

Three real brokers had two source topics, each with three partitions, three copies and `min.insync.replicas=2`. Producers wrote 150 sales a second with ticks, and one sale in 50 was not paid.
The connector had only the rights that 2ac8620d asks for. It could not alter the cluster, or see `alarms.names`.

| fault, in this order | greatest age of the newest verdict, sampled every 5 s; 1.5 s when healthy |
| --- | --- |
| A rolling restart, with a source's leader killed as the second broker stopped, and an election of the preferred leaders | 4 s |
| One broker frozen for good | 27 s. It was 1.4 s again at the next sample |
| The other source's leader killed, with that broker still frozen | 1.7 s |
| The connector killed, likewise | 7 s |

All 35,655 verdicts were right, none was `undecided`, and the sink's topic had each once. The sink wrote nothing for about 30 s after the freeze.

## What broke

**A short hole in a long outage gave false verdicts. Fixed.** A producer drops its oldest records first, so the hole is only as long as the outage exceeds its patience. The rule for holes wanted one of over `max_outage`.
That rule alone covers a power cut, and a silence with no election. With `max_outage` at 25 s, a producer that kept its records for 35 s, and the broker and the connector away for over 40 s, 67 of 360 paid sales were `broken`. After the fix the same run dropped 70 payments, and gave 70 `undecided` and no `broken`.

Now any unusual pause of a steady partition is a gap, if it lies in the overdue part of such an outage. There must be a sign that the brokers failed: a silence that was seen, or an election. To ask for none would give irregular topics gaps after each planned stop of the cluster. That was weighed by reasoning.
A first version saved the election as trouble of no length, which a later silence joined, so that a whole backlog was a gap. An existing test caught it. `DroppedRecordsTest` has the cases.

**A sink that may not see its topics' settings failed once for each that it made. Fixed.** Kafka then leaves the id out of its answer. The sink went without `TOPIC.names` until its next attempt.
By reading, one with no stamps yet could never begin again: each new `TOPIC.cursor` passed for an old one that had lost its messages. `SinkHistoryTest` now has a broker that checks rights.

**Healthy topics with no ticks get gaps. [Mended later](bugs/bursts-pass-for-dropped-records.md).**

## The checks of the change

- `TopicBacklogTest.aRecordThatWaitsForAnIdlePartitionStatesTheTimeAfterAStop` still fails if the line that it guards is removed. The changed case of `TopicReadingTest` asserts the ends in place of an empty part, and `aRepeatWaitsForAPartitionThatThePostHadNoRoomFor` shows that the node acts on them.
- The first three [proofs](bugs/blind-spots.md#kafka) hold. The second does so only for producers that are not idempotent, or that drop a record before they number it. The fourth is no proof, so it is a known issue.
- In the failed run of seed 762370, all processes were killed at 281 s, and the topics' nodes had leaders again at 327 s. The wait for producers is then 56 s, by a formula that has not changed since 2ac8620d, and the healthy spell began at 391 s. No gap or deposed broker was involved. So the change did not cause that backlog. Whether it makes it slower to clear was not measured, and the failure stands.

## The second reading

No small fix was found. To drop the doubtful message and leave a gap would lose a trigger that nobody has judged, and a window that ends before the gap would miss it with no sign. To save it as one that may be a repeat needs a new mark in stored batches, which every sum and trigger must heed.
