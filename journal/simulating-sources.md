# Simulating sources

**Problem.** Nearly all known false verdicts came from sources, and the simulator of monitors begins where a source ends. Each was found by hand on real processes, at a minute or more for each try.

**Decision.** `SourceSimulatorTest` runs the real `SourceTerm`, the parser, the watches of processes and everything in `sources`, in virtual time. Its oracle is the writers' records, sorted. To drive `LiveSource` alone would have been simpler, but would have needed a copy of `SourceTerm`, which decides when a refusal, a restore or a silent replica is told to the source.

## The model

A seed chooses a kind of source, its settings, one to three writers, and up to three faults, or eight for exact writers. One run in eight has none.

| part | what it does |
| --- | --- |
| an exact writer | has up to eight posts under way, holds records back for up to 5 s, sends old posts again, and crashes |
| a shipper | is steady or seldom, keeps order or has a timer for each post, ticks or sends `until`, and drops or corrects a refused post |
| a producer | writes its own partition in order, with ticks, and drops what it has kept for a minute |
| the journal | takes time to save, keeps any prefix of the unsaved at a failover, and trims all that it may |
| faults | a writer is cut off, paused or deaf; a process or all are paused or killed; a disk is full or slow; clocks leap; a restore; `skip`; brokers or the connector stop. Each lasts from 0.1 to 150 s |

| invariant | for |
| --- | --- |
| Nothing is saved twice, and nothing acknowledged is lost | all |
| An epoch that is no gap has just its records, in order | all but `"arrival"` |
| A record that the cluster put off for over 1.2 s is in a gap | `"arrival"` |
| The only gaps are those that a writer, a restore or an operator has declared | exact writers, and every run without faults |
| It catches up after the last fault | all |

A record is excused only where its own history breaks an assumption in the manual, which the simulated writer notes as it happens. No record of an exact writer is ever excused.

It leaves out HTTP itself, Raft, the real connector, states, added fields, lost sites, revoked tokens, `last=true`, and a heap that is too small.

## What it found

Before the [model of writers](writers-and-watermarks.md), 81 of 2,000 seeds failed, with the three kinds over HTTP that there were: 44 for a refused post that was dropped (W201), 32 for a shipper that retries out of order (W202), and 5 for an id that had expired (W204). That first version excused nothing.

These were found afterwards, and mended. `DoubtsTest` has those of HTTP.

| what | how often |
| --- | --- |
| A hole that was plain to see, but shorter than the lateness, was not waited for | 3 in 2,000 |
| A post that kept coming for longer than `repeats_within` was saved again | 1 in 2,000 |
| A hole's gap ended at the first record after it, though dropped records may be a lateness newer. Seen in topics, and mended over HTTP too | 3 in 8,000 |
| A shipper came back with an old post whose own hole was short or already sealed, so the rest of its backlog was late. To wait for every such return delays a writer's recovery by `retry`, as after a failover | 3 in 8,000 |
| The leap after the source's own outage passed for the writer's usual pause, and hid the next hole | 1 in 7,000 |
| By arrival, minutes of refusals left only `retry` for the backlog | 1 in 3,000 |
| The gap of a long outage of the brokers began with it, though a producer that was already behind dropped older records (`DroppedRecordsTest`) | 3 in 20,000 |

More failures were the simulator's own: a connector that reported idleness under `"wait"`, a shipper that sent `until` while it held posts, a process that was paused before its first tick, and a bound on a restore's gap that forgot a second failover. One run hung, because the source waits for a save before it reads the journal back.

Four more of the seeds 10,001 to 30,000 failed because an excuse was narrower than the manual's assumption. Seeds 22139 and 28581 had an outage of the brokers while the whole cluster was down, and a hole under `max_outage`. In 24174 a process died for 0.4 s under a post. In 14123 a writer without ticks had pauses longer than its period. The excuses now follow what the node saw, and the writer's real pauses. All 20,000 then held, in 229 s on four cores.

## Builds that were broken on purpose

| change | failures in the 300 seeds of the build |
| --- | --- |
| a number that is too far ahead is taken | 18 |
| a record's time counts as `until` | 29 |
| `gap=true` is ignored | 2 |
| a refused post casts no doubt (W201) | 3 |
| holes are not looked for (W202) | 3 |
| ids of open epochs expire (W204) | 0. It took 2,000 seeds to fail 5 times in the old code |
| a restore leaves exact writers no gap | 0. The simulated writers send all lost posts again, so they need none |
