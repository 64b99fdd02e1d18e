# A node on several cores

**Problem.** A node's monitor had one thread, which was full at about 130,000 events a second of `orders`. At full size the busiest node of that workload fell minutes behind.
The targets, for one node with eight cores, were 350,000 a second of `orders`, and 1,000,000 at the settler of `one-settler`.

## Where the time went

A flight recording of the simulator, over all the nodes of `orders` with 12 nodes and 56,000 events a second:

| part of a step | % | what it changes |
| --- | --- | --- |
| the settler: filing, joining, looking up | 20 | its index, and the sessions through its replies |
| bringing answers to instances, and judging | 18 | one slab at a time, then the pending set |
| filling slabs | 11 | one slab at a time |
| records for the log | 9 | the pending set and its coder |
| declaring | 8 | the pending set |
| encoding obligations | 8 | one session at a time |
| decoding | 6 | one session at a time |
| acting on frames | 4 | everything |
| the durable path | 4 | everything |

No part is over a fifth, so no single cut could gain much.

## Options

| design | gain | why, or why not |
| --- | --- | --- |
| Lanes as participants, each with a lease, a pending set and sessions. An earlier trial, against `2ac8620d` | with four lanes 2.6 on `orders` and 3.2 for a Meridian owner by the critical path, 2.4 for a settler; **1.8 by the clock**; 1 to 3.5% more bytes. Three lanes cut an owner's 99th percentile at 160,000 a second from 2,429 to 406 ms | It has no serial part, and is the way to go further. But it still lacked ranges of the state store, a logged number of lanes, explanations and backpressure, and it copied the states for each lane. All that changes formats and fencing |
| The settler and the owner as two free threads | at most 1.3, reckoned; 1.9 if the settler took all coding too | Both write to the same sessions, and the durable path and the journal's release read both. Each of those would become a protocol |
| Decoding and classifying epochs ahead | 1.1, reckoned | Ingest already decodes on other threads |
| **Tasks that end within a step** | below | No format, no message and no fencing changes. Status, explanations, backpressure and the heap's shares see one monitor, between steps, as before |

So a lane does wait for the others, at the end of each group of tasks. That is the price of changing nothing else.

## Who owns what

`Workers` is all that the engine knows of threads. A step of a busy node goes so:

| in turn | at once | each task alone changes |
| --- | --- | --- |
| decoding | up to one task a session | its `Channel`. The frames are then taken in one thread |
| the durable path | | |
| the settler | beside the owner, on the monitor's own thread, since mapped scratch files are confined to that | its index and states, the sessions, the transport |
| the owner | beside the settler | the producer, the pending set, the plans, the late events. What it asks and cancels waits in `HeldCalls` |
| within that, sifting | one task a `Shard` | the shard's inbox and slabs. Verdicts, hand-overs and cancellations wait in `Effects` |
| within that, filling | up to four slabs, each of another shard | that slab, and the shard's opener |
| encoding obligations, and what has waited for a turn | up to one task a session | its `Channel` and its waiting batches |
| records, and packets | | |

- **Slabs are as large as they were.** A step already opened at most 8,192 instances, and a busy one now opens four such slabs. So batches are the same, and a hot key is shared as widely as before.
- **A quiet node uses no worker.** `Parallelism` counts work, and turns on at about a fifth of a core. It never reads a clock of its own, so the simulator repeats, and charges each group of tasks its longest one.
  It credits nothing for coding or sifting, whose work is not counted, so `--threads` understates the gain.
- **A caller runs any task that no thread has begun.** So on a full machine a step waits for no free core, though it does wait for a worker that loses its core in mid-task.
- **A step with the settler beside the owner is always followed by another.** Each may have left work for the other, and the last step of a run is thus an ordinary one.

**A mistake that reading caught.** At first, gathered messages were read from within the transport's callback. A hub's notice of a lease can restart the very stream that is being read, whose further
messages would then have reached the new session. They are now read between calls of the transport.

## Tests

Seeds from 10,000,000,000 on run every mode with workers, however little there is to do, and with the tasks backwards. `ParallelStepsTest` runs some again on real threads,
and demands the same log at the same virtual times. `-Dparallel.seeds=100` runs more.

## By the clock

`./obligo bench --journal local` with 12 nodes and 1,000 rules, on one otherwise idle machine with 32 virtual cores, against the commit before. **Each figure is from one run**, of 11 to 22 s from a cold start,
and the whole cluster and its driver shared the machine. For `orders`, every process was given a busy node's heap. The busiest node has 23% of the events of `orders`, and the settler half of `one-settler`'s.

| run | | steady delay p50 / p99, ms | the busiest threads, cores | bytes an event | wrong |
| --- | --- | --- | --- | --- | --- |
| `one-settler`, 1,200,000 a second | before | 2,357 / 3,361 | regions 0.82 | 2.42 | 0 of 34.5 M |
| | after | **199 / 454**, at most 560 | regions 0.61 | 2.07 | 0 |
| `orders`, 600,000 a second, eight cores a process | before | 4,163 / 14,015 | 0.94 | 4.31 | 0 of 14.0 M |
| | after | **375 / 9,567** | 0.64, and five workers at 0.1 to 0.2 | 4.98 | 0 |
| the same with two cores a process, and the first version | before | 4,053 / 14,687 | 0.74 | 5.40 | 0 of 16.6 M |
| | after | 440 / 4,095 | 0.53 and 0.43 | 5.86 | 0 |
| `orders`, 1,000,000 a second, two cores a process | before | the last verdict after 53 s | | | not checked in time |
| | after | after 31 s | | | 0 of 16.2 M |

The two runs in the last pair met very different contention on their host, so its ratio says little. The bytes of runs that are so late say little too, since lateness changes the batches.
In the simulator, with both on time, `orders` at 350,000 a second sent 7.24 bytes an event with one thread and 7.22 with six.

**Both targets are missed.** The busiest node of `orders` still fell behind at about 137,000 a second, by 0.4 s a second where it had been 1.1. That is a gain of about 1.5, on a machine where one thread took only about 65,000.
Meridian's settler kept up with 600,000 a second. At 2,000,000 in all, neither version kept up: the driver gave up on the new one with a fifth of the verdicts counted as wrong, and the old one was cut off with a quarter missing.
We take that fifth for missing too, but did not keep the report that would show it. We did not find which part gave way.

**The roofline.** By a recording of busy nodes, about two fifths of a step stays on the critical path: evaluations, records, the durable path, declaring, and taking frames. So this design can give at most about 2.5 times,
and 350,000 a second needs either lanes as participants or cheaper events. We did not measure each kind of task by itself. From that recording we reckon 1.8 without sifting.

**What failed.** The first version gave the owner its whole budget, four slabs at a time, however far behind the settler was. At 1,000,000 a second of `orders` it had logged 18.7 M verdicts after 58 s, and had
almost stopped, where one thread logged all 27 M in 47 s. We guess that owners buried each other's settlers. An owner now has its old, small share while its settler is behind, and the shorter run above then finished.
