# Reviewing the checks

A fix can make a test pass by asking less of it. So a model that wrote none of the fixes read each line that they changed or removed in a test or in
the fault check, from a4497286 to 9554a2b6. It then took up the checks that were known to have been weakened before 0.2.0, and ran the fault check.

## Tests that the fixes changed

Three had lost a case, and have it again.

| test | what was lost | now | seen to fail with |
| --- | --- | --- | --- |
| `TopicSourceTest` | A record with no id was put before the old input, so that the old numbers still held. The old input gives 70 gaps and not 51, since a record with an id may be a repeat | Both inputs, each with exact numbers | a source that forgets repeats there |
| `TraceTest` | All cases moved from `--no-past` to the command's default, so none had the other | One case has no past | a trace that ignores the option |
| the scenario `backup` | `--none-revoked` took the place of `--tokens`, so no token was compared with the newest file | `--tokens` | not tried |

These are as strict as they were.

| test | change | why it is no weaker |
| --- | --- | --- |
| `EventPostsTest` | A late trigger is `undecided`, and not `broken` | The old verdict came from the wrong epoch. Each verdict is now named in order |
| `LiveSourceTest` | After a writer is lost, epochs end as gaps, a minute behind | The old seals were guesses. The times and the counts are exact. The case of a new type is kept, beside another |
| `SourcesTest` | `repeats_within` needs no `id` | It now applies to the keys of posts too |
| `KafkaTest` | Step 6 first waits for producers to return. Messages have a fixed timestamp | The assertions are the same. Only the test's 180 s bound the wait, but `UnseenTopicTimeTest` bounds it in virtual time |
| `InstancesTest` | Its mark is gone | It weighs the heap and asks for each of 200,000 instances. It had asked only that nothing be thrown |
| `GoldenShelfTest` | The old snapshot need not be saved again as its own bytes | It must be saved as the bytes of a log that was never restored, which are pinned. No sample changed |
| `FormatTest` | Two more versions are listed as no longer sent | Neither is kept on disk |
| `DurablePathTest` | The marked backlog of a state passes | It keeps its numbers. A longer one is marked |
| `StoredAnswersTest` | W124 had to halt or give five verdicts | It must halt, and give the five once they are abandoned |
| the chore `feed` | Another example | It had compared two empty lists |

Two tests were excused on the new core, where they had never run. `SmallHeapTest` is `@OldCoreOnly`, and `SimulatorTest.faultsUnderLoadCostNoVerdictEither` is marked
([lossy load](bugs/the-new-core-under-load-and-loss.md)). The other changes follow a signature, name the failure of a marked test, or run a test in more places.

## Checks that were weakened before 0.2.0

| check | now | seen to fail with |
| --- | --- | --- |
| `GrowthTest` | Ten seeds. All pass, in 133 s on busy cores | not tried; the assertions are the same |
| `InstanceRoomTest` | With and without the store, and with the small and the usual index | a store that takes nothing |
| `LogSearchTest` | A real archive of 100,000 blocks with a node 20,000 epochs behind, and the old bounds on reads. It has two million verdicts, where the stub had a billion | a search that begins 30,000 epochs early |
| `evidence-is-true` | A trigger has exactly its declared fields, and an absent one is null | a record with an undeclared null |
| `secrets-stay-out-of-logs` | The broker asks Obligo for a password, which no log may have | a record with the settings in a connector's log |
| the chore `describe` | Five of the six refused examples must also succeed, in a second cluster, `/v1/sites/west/lost` among them. `OpenApiTest` has the sixth, whose body is binary | a description that requires another field |

One case of `InstanceRoomTest` still runs only with the small index. With the usual one its monitor grew to 8.0 MB, or 7.0 with the store, against a bound of 4 MiB.
That index may take far more, so it is no bug, but nothing here holds it to its own limit.

In `growth` a verdict may still lack a trigger that names a later node, as [the manual](../docs/changing-rules.md) says.

These stay, since the old assertion is no longer true of the product:

- `RestoreTest`, `RandomRestoresTest`, `UndoneEventsTest`, `SchemaLeaseTest`, `HorizonTest`, `RuleChangeCoordinatorTest` and `PastLowWatermarksTest` tested mechanisms that are gone.
  The scenario `backup` owes every verdict after a whole restore. Nobody has matched their deleted cases with new ones, one by one.
- `GrantTest`: a grant reaches six seconds ahead, so verdicts cannot outlast 40 s without the control log. Taking longer grants back had given wrong verdicts.
- `others-on-time` counts from the seal, as the promise does.

These are **still weak**:

- On the new core: the controls of `HostileInputTest`, the blocks under `ON_OLD_CORE`, `HeapEstimateTest`, `SmallHeapTest`, the simulator's audits, and the guards.
- `LogHeapTest` requires the log to stop before its ledger only on the old core.
- Seed 10,254 of `HostileInputTest` may have four slow draws of nine.
- Fault runs with sources never close, so they owe nothing in their last 10 s.
- No fault run was known to catch a build that does not fence a deposed monitor. [One now does](a-fault-check-that-can-fail.md#a-log-that-does-not-fence).

## Tests that later fixes changed

The models that tested the fixes after 32e096cd also read each changed test. These had become weaker:

| test | what was lost | now |
| --- | --- | --- |
| `InstancesTest` | It called a method that the sink did not, and so hid the return of W126 | The sink is mended |
| `LargeTurnTest` | It passed without the fix that it guards | Both cases fail without it again |
| `LateTriggersTest` | Its events have a delay of 0, which the check of late matches passes over | `LateMatchesTest` has real delays, but its random cases accept any `undecided` |
| `ConsoleListsTest` | It restarts the log, and so never uses the times of logging | `FiguresAgreeTest` does, without a browser |

## Tests that were changed last

Another model, which wrote none of these changes, read them at 00813cf4. Two had lost a case.

| test | what was lost | now |
| --- | --- | --- |
| `NewWritersTest` | A first post that was sent three times in 5 s became one that is sent twice in 0.5 s. With the old input "it leaves no gap" **fails**: the third copy makes the writer known, so its silence ends as a gap | Both inputs are waited for, and the old one must leave its gap. That gives no false verdict, and [the fix meant it](bugs/a-new-writer-was-not-waited-for.md), but it is a change of behaviour |
| `PastOfStatesTest` | A window of 600 took the place of 5,000, so no keys came while instances took turns | Both windows. Only the shorter must fill the node |

These are as strict as they were.

| test | change | why it is no weaker |
| --- | --- | --- |
| `Broker` | It counts its ports up | No assertion changed |
| `TopicReadingTest` | Its producer has one request in flight | The messages and the assertions are the same, and it had always waited for them all |
| `IndexedLogTest` | It waits for `settled` before it lists | The list is exact only then, and the wait is bounded |
| `InstancesTest` | It weighs the heap as the collector left it | With 200,000 boxed numbers kept on purpose, it fails |
| the chores `describe` and `feed` | as above | A status must still be the listed refusal, or be described by its number. The second cluster's calls are tried again until they give 200 |

## What the fault check has gained

| addition | run, on five cores | seen to fail with |
| --- | --- | --- |
| `reasons-are-true` | all of these | seven kinds of false reason, in `test_reasons.py` |
| a switch of cores, with a crash during it | `switch` 80988 and `switch-local` 664496 held | not tried |
| stored instances | `crash-stored` 751864 held | not tried |
| a cluster that is three days old | `backup-old` 983607 and `site-lost-old` 285513 held | not tried. Our first two runs could not begin, since we had not raised `max_lead_epochs` |
| a source by `arrival` | the chore `arrival` held at 64a42b4d | 00813cf4, which called a paid sale `broken` |
| no ids, and a seldom writer | `pause-keyed` 864788 held. `crash-keyed` failed by a mistake of ours: under a key, the record of no declared type is a repeat too | a record in which a new key's post is all repeats |

Four runs **still fail**, each by lateness alone and on cores that were full: `hubs --core new --loans 30` 602992, `growth` 626474, `kafka-cut`, and `kafka` 579586. The last now keeps `back-in-time`, with 3.3 s, but took 5.5 s for `on-time-again` after everything was killed.

At 32e096cd, on five cores that builds shared, `amnesia` 928148 failed by lateness alone. `pause --sources http` 750921 found [a bug](bugs/a-new-writer-was-not-waited-for.md).
It also had extra instances in three epochs, just before writers fell silent for over a minute. We take those for repeats that came after `repeats_within`, and have not shown it.

## Runs at 92db4017

Each had four cores, which other work also used. The load average was 88 to 219. No run that began its faults was repeated.
The check always passes `--journal`, so the new default of `place` changes no scenario.

| run | core | seed | instances | result |
| --- | --- | --- | --- | --- |
| the eleven chores | default | | | held |
| `backup` | default | 878894 | 201,345 | held |
| `pause --sources http` | new | 25434 | 64,792 | held |
| `storm-money` | new | 984923 | 49,674 | held |
| `absence` | new | 790510 | 181,101 | held |
| `site-lost` | default | 979331 | 68,461 | **failed** `undecided-in-time`, `on-time-again` and `others-on-time`: 225, 5 and 14 times |
| `kafka` | default | 579586 | 110,307 | **failed** `back-in-time`, 223 times |

In `kafka`, verdicts were up to 10.9 s late after the leader of a topic's node was killed, where 5 s are promised. None was wrong, missing or repeated.
The scenario had held in the last check. A source now takes a failover for an outage of the brokers, and [waits for producers](../docs/kafka.md) for twice as long again.
That is the likely cause, but no run on idle cores has ruled out the load. It is open.

`site-lost` failed only by lateness, with 18 processes and a build on its four cores. The cases that were read of the first two checks came before any fault, when the longest wait was 8.9 s.
Those of the third were up to 40 ms over five epochs. It has yet to run on idle cores.

## A source with `"cut"`

`kafka-cut` has the faults of `kafka`, a lateness of 4 s, and in each topic a partition that nobody writes. Its first run, with seed 895401, had 111,115 instances. No verdict was wrong, missing or repeated. It failed `on-time-again` after every process was killed, [as `kafka` did](bugs/a-failover-was-taken-for-an-outage-of-kafka.md).

Its record was then spoilt, so that a node seemed to have sealed 5.5 s further while the broker was down. That failed `only-what-was-sent-is-saved`. A build that gives producers no time after an outage was **not** caught: its one run failed only for lateness. So that wait still rests on `UnseenTopicTimeTest`.
