# The pauses of a healthy topic can pass for dropped records

**Fixed as far as any design can.** Found by a model that did not write [the rule for holes](w203-producers-dropped-their-batches.md).

With `"wait"` and no ticks, a partition that is regular for 10 s and then silent for over `max_outage` got a gap. At 2ac8620d its verdicts were late, but decided. These were the seconds of gaps in a simulated hour with no fault:

| traffic | `"wait"` | `"cut"` |
| --- | --- | --- |
| One record a second, by key, in six partitions | 0 | 0 |
| One in 20 s, likewise | 0 | 0 |
| A burst of 5 s every two minutes | 0 | 0 |
| A burst of 20 s every two minutes | 3,021 | 0 |
| One producer without keys, two records a second, which picks one of six partitions for each 55 | 235 | 0 |
| Three such producers | 1,092 | 0 |

## Why no design can do better

Take one producer, which writes for 20 s, is silent for 100 s, and writes again. In one run it had nothing to say. In the other it alone was cut off from the brokers, and its sends failed before they were numbered. The brokers hold the same bytes, and answer every question alike. A node that seals the silence gives false verdicts in the second run, and one that does not gives needless `undecided` in the first. The same holds of any later pause, whatever came before it. So only the operator can know, and a default has to guess.

## What was done at first

[The habits are gone again](k7-a-habit-excused-dropped-records.md).

`"ticks"` lets the operator say. With `true` a long hole in a steady partition is always a gap, and with `false` it never is. If it is missing, `LongPauses` takes a partition's first two long pauses for losses, and later ones for its habit. `check` and `status` name each topic that does not state `true`.

No habit excuses a hole in which the brokers were silent or changed a leader, or an outage that was seen. Such holes teach no habit either. So [W203](w203-producers-dropped-their-batches.md) and [W208](w208-a-deposed-broker.md) do not rest on it.

| traffic, with `"wait"` | `true`, as before | missing | `false` |
| --- | --- | --- | --- |
| A burst of 20 s every two minutes | every pause | the first two pauses | none |
| Three producers without keys, for an hour | 637 s | 96 s, all in the first 150 s | none |

The second row has another seed than the table above. What the default gives up is the third loss in a row of a producer that is cut off alone, each within ten times the length of an earlier one.

| option | why not |
| --- | --- |
| No gap for a hole while the brokers were seen to be open | A producer that is cut off once would give false verdicts by default |
| Only after a run of many minutes | So would one that has just started, and a nightly batch would get a gap each day |
| Know ticks by their undeclared type | Topics in bursts have undeclared types too, and a tick may be declared |
| Look for a leap in a producer's sequence numbers | A send that fails before its batch leaves gets no number |
| Save the habit in the journal | A change of format, to spare two pauses after a failover |

**A steady past counts.** A model that did not write this found that default too trusting. A topic with ticks and no `"ticks"`, as every upgraded one is, lost its protection at the third cut of a link that flaps, however long it had been steady. Now pauses become a habit only once they have lasted a tenth as long as the leader has seen the partition written, or an hour. The table above is unchanged, since those partitions pause from the start. The price is that a partition which is steady by day and bursts by night has gaps for the first hour of its pauses each night, unless `"ticks"` is `false`. What is still given up is such a third loss under a leader that is new, or after an hour of losses. 2ac8620d sealed every such hole.

**A mistake.** At first an excused pause counted as an ordinary one of the `Rhythm`, whose slack would then have hidden the hole of a power cut. That was found by reading.

**Tests.** `DroppedRecordsTest`.
