# Plain events over HTTP

## The problem

Obligo wanted numbered epochs from one writer for each node. Services have timestamps, several instances, late lines and repeats. With 2% of events 3 to 8 s late and 1% repeated,
the glue that a user would write made 1,509 of 1,571 `broken` verdicts false by arrival time, and 1,039 of 1,100 by event time with 2 s of grace. A seal proves absence, so lateness must cost time and not answers.

## Decisions

The options below were weighed by reasoning. Only the chosen ones were built and measured.

**What a seal holds.** A post is journalled at once, and a later entry seals. The seal could refer to the posts, or hold the events again. It holds them again: monitors, `explain` and the index of epochs
then read a source's journal like any other. The price is about twice the journal's bytes and copies, plus 13 bytes for each id.

**A full heap.** The first plan was to refuse posts when the unsealed events fill their room. That deadlocks: a source that refuses must not seal, and only a seal makes room. Widening alone could have caused it.
So events that do not fit stay in the journal, and are read again in their turn. The same trap came up twice more. Ids go on expiring during a refusal for want of room for ids, and a post with a repeat is let in meanwhile.
A writer that is refused for being far ahead of a silent one causes no hold.

**What is a repeat.** By id alone, a user who points `id` at an order's number, or whose writers each count from 1, would lose acknowledged events in silence. So the digest covers the type and the declared fields too.
At 100,000 a second and a minute's memory, 64 bits would collide about once a year. It has 96.

**Who remembers.** Followers keep no ids and no events, only where the posts lie. A new leader reads them again. Ids expire by a clock that runs only while the source serves with no hold, so an outage forgets none.

**Slow answers.** At first a slow answer stopped all seals for a while, as a refusal does. A node whose answers are always slow would then never seal. Now a slow answer, like a post that shows a backlog,
holds the clock back to that post's time, so sealing lags but goes on.

**Redirects.** Log shippers seldom follow a 307 with their token, so any process forwards a post. One with no replica first asks who leads, since trying the post at each seat could save it twice.
A process that refuses a post itself tells the leader, which would otherwise take the writer for idle.

**Local journals** are refused. A writer never sends again what was acknowledged.

**A share of the heap.** Adding 5% to the table of shares broke the test that they leave a tenth free. A process with sources shrinks its other shares instead.

**`backtest`** gives the verdicts of the sorted files, and not those that the stated lateness would give. It reads each file twice: once for its disorder, and once to feed the same `Batcher`.

## Checks

| check | result |
| --- | --- |
| `PostsUnderFaultsTest`, `-Dposts.seconds=200`, seed 1: three services of two instances, 3,000 events a second each, lateness 10 s; three kills, two pauses, and two restarts of all nodes | 1.8 million events saved once, none late, and all 1.2 million verdicts right |
| the same load for 80 s with no faults, lateness 2 s | 609 false alarms, all of instances in the first 8 s. `explain` names a late event for each |
| syslog-ng as in the guide, 20,000 sales in 40 s, with their node's leader killed | each saved once, none late, and just the 400 unpaid ones broken |
| `PostsBenchmark` on three busy cores, which fell 57 s behind | no event late, and all 1.8 million verdicts right |

The first run of the short fault test timed out. It waited for `settled`, which is never true while epochs go on ending: an idle cluster showed it in none of 120 looks. The test now waits for the logged epoch.
Looking into that found a real bug: a source's node gave a stale position.

A check by a reader of the documents then found three ways to a false `broken`, on real processes.

| fault | false verdicts | fix |
| --- | --- | --- |
| an empty post waited at a paused process, and was taken for a new one | 12 | a process that has just stood still refuses empty posts |
| a node whose partition was away passed over a type that had been declared meanwhile | 34 | a record is passed over only on the control log's recent word |
| with `"any"`, posts hung at a paused follower, and the leader sealed on | 67 | a silent replica holds the clock back by `retry` |

## Speed

The first run of `PostsBenchmark`, with a profiler attached for part of it, took 63,000 events a second at 16 microseconds of the leader's CPU each. Of its samples, 27% were in the JDK's parser of times,
22% in the two passes over the JSON, 17% on the source's one thread, and 8% in the monitor. So a time's whole second is now parsed once. [The figures since](../docs/benchmarks.md#sources) are better,
but the runs were not alternated and the machine's other load varied, so they do not measure that change by itself. Parsing runs on the requests' threads, so more cores should help; that has not been tried.

## What was left open

Five more ways to a false verdict are in [Seals that were guesses](seals-that-were-guesses.md).

## A test that needed a wrong answer

`PostsUnderFaultsTest` asked for at least one false alarm from too little lateness. It got none at a39b2126, on a machine with a load of about 130. That run kept no other figures, so its cause is inferred.

A false alarm needs its verdict to be given before the late event comes, and the two race. The same load, for a shorter time, gave:

| cores | late payments | false alarms |
| --- | --- | --- |
| four | 197 | 184 |
| one | 2, which widened the bank's lateness to 34 s | 17 |

On one core, 54 of 240,000 instances were `undecided`, so no gap had hidden the alarms.

The test keeps its load and its limits. It now asks that some event was late. If there is no false alarm, it allows no more `undecided` than the two instances of each late event. A second test holds a payment back until its verdict is logged, and asks for exactly that false alarm, with its explanation.
