# The last check before 0.3.0

## The first pass

It ran on **127eb18c**, on 10 January 2027, by a model that wrote none of the program. It had eight cores of a virtual machine whose other 24 were busy, so delays here say little. Later commits were not run.

**It found no lost event, and no wrong, repeated or missing verdict.** One reproduction showed its bug, at a rate that the known issue did not cover. Only 82 of the 197 reproductions were run to an outcome.

| check | outcome |
| --- | --- |
| upgrades from 647c8a0b, e2d2d397 and 2ac8620d | in each, 16,001 old verdicts stood, and 4,020 new ones were right |
| `release/build` and `release/check` | passed |
| the README's example and the tutorial, as typed, from the unpacked tarball | every step gave what its page says |
| `./obligo demo`, from a fresh clone | it built, served the console, gave 1.5 million verdicts with none wrong, and stopped on an interrupt. Verdicts took up to 5.5 s, on four shared cores |

### 45 minutes with long deadlines

`bench days` lets no deadline pass until its end, and `tools/long-run` has only short rules. So a script fed two shops and two banks, each pair loaded four to one, under `./obligo up` with default settings on four cores.

```
rule settled on s: sale at shops expect eventually[0,900] paid(id == s.id) at s.bank
rule kept on s: sale(amount >= 80) at shops expect always[0,1200] not recall(id == s.id) at banks
rule prompt on s: sale(amount < 20) at shops expect eventually[0,10] paid(id == s.id) at s.bank
```

Half of the sales are paid within a second, 42% after 31 to 90 s, and 8% too late or never. There were no faults. **All 28,308,000 verdicts came once, were right, and were not early.**
It began with 10,000 sales a second, which took more than the two cores that were planned. In the eighth minute that was lowered to 7,000. Sizes are in MiB, and those of disks are summed over all replicas.

| minutes | cores | journals | stores | most resident: busy shop, busy bank, quiet bank | median delay of `settled` in ms | longest of any rule | over 500 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 to 8 | 2.2 to 2.6 | up to 1,350 | 128 to 410 | 720, 688, 333 | 62 to 110 | 2,669 | 1.28% |
| 10 to 21 | 2.0 to 2.2 | 1,415 to 1,948 | 122 to 481 | 815, 730, 420 | 53 to 67 | 1,068 | 0.20% |
| 22 to 33 | 1.9 to 2.3 | 1,376 to 1,643 | 151 to 453 | 815, 723, 508 | 51 to 72 | 1,060 | 0.08% |
| 34 to 45 | 1.9 to 2.1 | 1,377 to 1,641 | 123 to 481 | 809, 729, 584 | 52 to 62 | 772 | 0.06% |

- **Journals, stores and delay stayed level.** The log's archives grew by 11 MiB a minute, since by default it keeps every verdict.
- **Live heaps stayed level.** They were counted in minutes 14, 29 and 44: 85, 84 and 83 MiB at the busy shop, and 28, 28 and 30 at the quiet bank. Those full collections caused 5,429 of the 24,140 late verdicts from minute 10 on, at most.
- **The quiet bank's resident memory rose to the end,** by about 7 MiB a minute, outside its heap. The other bank, with four times the load, stopped rising at 730. So this is probably the store filling its allowance, but the run was too short to show it.

### The reproductions

Up to five shared each four cores, which were about 90% busy. Each had its own network, and its usual limit of 900 s. A pass on full cores says less where a script needs a race or a flood.

| outcome | count | which |
| --- | --- | --- |
| passed | 75 | H1 to H11, H13 to H17, H101 to H124, P1 to P3, P5 to P7, P22, P49, P101 to P108, P203, U11 and X1 to X4, but for the scripts below |
| showed its bug | 1 | P9: see below |
| ran out of time, as [is known](two-checks-that-the-new-core-is-too-slow-for.md) | 1 | H5's open instances: 74,700 holds in 75 s, and 79,500 in a second run with no other reproduction on its cores, though a build shared them. Nothing died |
| needs the old core | 5 | H66, P4, W2, W19, and H110's switch of cores |
| stopped before an outcome | | H12, after nine minutes. It fills three nodes until they refuse, and they were still busy with its long-lived instances, in 4.7 GB of disk |
| not run | | H18, H19, H65, H201, H202, H6's paused ledger, P201, P202, X5 to X7, X101, X102, and every other W |

H121's instance with many steps passed, but kept another rule up to 176 epochs behind, which is [a known issue](bugs/h121-one-judgement-stalled-other-rules.md#still-open).
We had guessed that the reproductions mostly wait. They took over 120 s of processor time each on average, so running more at once gains little.

### Messages are over a tenth at 1,250 events a second

[P9](bugs/p9-a-tenth-of-the-messages.md)'s reproduction simulates `orders` on 40 nodes. The known issue put the limit at about 1,000 events a second for each node.

| build | saves | events a second for each node | messages |
| --- | --- | --- | --- |
| 2ac8620d, on either core | even | 1,250 | 9.24% |
| 127eb18c | even | 1,250 | 9.53% |
| 127eb18c | uneven, the default | 1,250 | **14.99%** |
| 127eb18c | uneven | 2,500 | 8.91% |

We first took it for a regression of the program. Bisecting led to 0bb39eb3, which gave [the simulator](a-harsher-simulator.md) the uneven saves of real machines. So the earlier figure was too kind, and the limit is higher on such disks.

## The second pass

It ran on the same day and machine, by another model that wrote none of the program. It began on **596d8bdc**, and went on with **2b1f6198**, which adds [one option of the JVM](bugs/two-carriers-waited-to-load-a-class.md).

**It found no lost event, and no wrong, repeated or missing verdict. But 11 of its 26 fault runs failed by lateness,** and in two of those leaders changed too. It was partial again: 22 of the fault check's 142 runs, and 94 of the 197 reproductions.

### The promises

The ids are those of [the full list](../docs/promise-checks.md). *Held* means that no record of this pass breaks it. The 26 records have 6.2 million events and 6.0 million instances.

| promises | outcome | by what |
| --- | --- | --- |
| 1. Acknowledged events are saved: S1, S2, S4, S6 to S9, S13 to S15 | held | every run; `amnesia`, `partition`, `loss-gap` |
| 2. Verdicts are proved, and never reversed: V1 to V3, V7, V8, V15 to V17, V19 | held | every run; `fence`, `storm-random`, chore `feed` |
| 3. Exactly one verdict, in a durable log: V4, V5, V10, C1, O1 | held | every run, the upgrades and the long run |
| 4. Five epochs: D1, D2, G1 | **broken** | all three timed runs, from a cold start, and 0.24% of the long run from its ninth minute. Meridian's benchmark kept it after its warm-up |
| 4. On time again, and back within 5 s: V6, V9, D5 to D7 | **broken** | eight more runs. All the late verdicts did come |
| 5. Messages under a tenth: T1, T2 | held on Meridian | 3.0% of messages and 5.7% of bytes, or 57% with the copies. P9, which the first pass showed, was not run again |
| An overload of all machines changes no leader: D18 | **broken** | both runs of `starve`. The second may be the extreme overload that the promise excepts |
| Restarts, changes of rules and sources: D12, R1, R2, R4, R7, R8, R12, R18 | held | `roll`, `partition`, `amend-posts`, chore `retire` |
| Limits and tokens: L1 to L3, L10, D11, A1 to A5, A7 | held | `huge-epochs`, `hot-key`, `revoke`, chore `certificates` |
| Backups, upgrades and a lost site: B1, B10, N11, G4 | held | `backup`, the upgrades, `site-lost` |
| Sources and Kafka: K1, K3, K5, K16 | held | `amend-posts`, `storm-exact`, `kafka`, chore `arrival` |
| Stored instances, in crashes: N2, N13 | held, but late | the three runs with keepers |
| Operations: O2, O6, O11, O14, O16, C9, T6, and O25 for the README and the tutorial | held | the chores and the release |
| Answers fit `/openapi.yaml`: O9, O13 | not checked | chore `describe` failed: see below |
| Memory and disks stay bounded: L9 | held for 57 minutes, with one doubt | the long run |
| All others | **not checked** by a fault run | Among them are a power loss, a full or damaged disk, a site that is cut off, moves, rotation, growth, sums, mapped records, a starved leader's hand-over (D20) and full size. Many have a reproduction that passed, or a Java test |

### The fault check

Each run had a fresh seed and four cores, or eight for sites. These held:

- on 596d8bdc: `fence` and `jabs-keepers`;
- on 2b1f6198: `upgrade`, `kafka`, `amend-posts`, `partition`, `amnesia`, `backup`, `loss-gap`, `revoke`, `storm-random`, `storm-exact`, `site-lost`, `hot-key` and `huge-epochs`.

A build whose log does not fence broke `no-monitor-fails`, as it must (seed 301199). These failed:

| run | build | seed | what failed, and how busy its cores were |
| --- | --- | --- | --- |
| `hubs-lanes` | 596d8bdc | 184278 | Verdicts took 5.5 s at the cold start (100%), and 7.4 s in [the slow minute](#a-slow-minute) (43%) |
| `crash-keepers` | 596d8bdc | 654990 | A log leader was killed in the slow minute, and verdicts took 14.3 s (about 32% before and after) |
| `roll` | 596d8bdc | 697560 | Verdicts took up to 28 s during the four restarts that met the slow minute (70% afterwards) |
| `starve` | 596d8bdc | 869083 | 7.5 s at the cold start (100%). Three nodes changed their leaders in the slow minute, none with the warning of a starved leader |
| `upgrade-keepers` | 596d8bdc | 669743 | 7.0 s once all served after the upgrade (95%), which was 94 s after the first were due. Its only earlier run failed there too |
| `roll` | 2b1f6198 | 505154 | 6.3 s when the last process of the log was stopped (74% afterwards). It led the control log and both partitions. A node changed its leader just then, and waited 3.3 s for its lease |
| `starve` | 2b1f6198 | 497039 | 11.8 s at the cold start (100%). One leader heard no majority, and was replaced |
| `storm-hurried` | 2b1f6198 | 145840 | 13.1 s at the cold start (100%), so the storm began with verdicts owed |
| `site-calm` | 2b1f6198 | 168248 | 362 verdicts of the first 10 s took up to 1.2 s (85%) |
| `calm --timed`, on 8 cores | 2b1f6198 | 194600 | 26,130 verdicts of the first 24 s took up to 5.9 s (100%) |
| `calm --timed`, on 12 cores | 2b1f6198 | 238305 | 9 verdicts of the first second took up to 0.8 s (77%) |

`roll`, `starve` and `calm` each had one further run, for a quiet disk or more cores. Both outcomes stand, and nothing else was repeated.
No other work of ours used the cores of the timed runs. But the host took 2 to 9 of the machine's 32 cores during the first two, and almost none during the third. Why a cold start fills the cores for so long was not looked into.

### A slow minute

For about 70 s, the median acknowledgement took half a second in three separate clusters, where it had taken 20 ms. Those three and the long run all began to hand leads over within the same two seconds, and `status` said `slow_disk` in a fifth.
They shared no cores, but all used one virtual disk, as did some reproductions and the release's check. So we infer that the disk was slow. Nothing measured it at the time.
The failures of that minute stand, but they say little about the faults that those runs inject. Later reproductions kept their folders in memory.

### 57 minutes with long deadlines

This is the first pass's load of 7,000 sales a second, on 596d8bdc. **All 33,121,259 verdicts of those minutes were right.** It went on for the full hour, and ended with all 35,280,000 right and none missing.

| minutes | cores | journals | stores | most resident: busy shop, busy bank, quiet bank | median delay of `settled` in ms | longest of any rule | over 500 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 to 8, with the slow minute | 0.8 to 3.0 | up to 931 | 242 to 297 | 1,079, 752, 612 | up to 53,632 | 97,887 | 57% |
| 9 to 20 | 1.8 to 2.3 | 1,062 to 1,642 | 182 to 512 | 1,055, 870, 658 | 46 to 77 | 1,146 | 0.16% |
| 21 to 32 | 1.9 to 2.2 | 1,380 to 1,641 | 194 to 446 | 839, 851, 470 | 52 to 70 | 988 | 0.03% |
| 33 to 44 | 2.0 to 2.3 | 1,374 to 1,640 | 227 to 476 | 948, 981, 533 | 60 to 85 | 2,239 | 0.70% |
| 45 to 57 | 1.8 to 2.3 | 1,373 to 1,638 | 207 to 446 | 833, 739, 594 | 45 to 67 | 987 | 0.08% |

- **Journals, stores, median delay and live heaps stayed level.** The busy shop's heap had 88, 84 and 85 MiB in minutes 14, 29 and 44. The other cores were full during the worst twelve minutes.
- **The quiet bank's resident memory rose again,** from 342 MiB after a full collection in minute 14 to 594. It was still below the busy bank's, and had slowed down, but an hour does not show that it stops.

### Everything else

| check | build | outcome |
| --- | --- | --- |
| upgrades from 647c8a0b, e2d2d397 and 2ac8620d | 596d8bdc | in each, 16,001 old verdicts stood, and 4,020 new ones were right |
| `release/build`, `release/check`, and the README and the tutorial from the tarball | 596d8bdc | passed |
| `./obligo demo`, from a fresh clone | 596d8bdc | 1.5 million verdicts, none wrong |
| `bench` of Meridian: 10 nodes, 50,000 events a second, 5,000 rules, 60 s, 8 cores, seed 449553 | 2b1f6198 | none wrong. The worst delay was 351 ms, or 977 in the warm-up |
| the chores | 2b1f6198 | 11 of 12 held |
| the reproductions | 17 on 596d8bdc, and 77 on 2b1f6198 | 92 passed, and two need the old core |

- **`describe` failed, and the chore looks wrong.** It asks for an exact writer's position in a cluster that has none, and gets 404. The description allows that as `4XX`, but the chore's list of refused examples lacks the route. It stopped there, and is not mended.
- **The reproductions include all 76 that had no outcome this round,** H12 among them. Of the 103 that did not run, 64 ran in the first pass, and the other 39 passed on 019ed263.

### Changes that only their authors had read

These were read, and no defect was found. No test was written for them.

| commit | remarks |
| --- | --- |
| e716d142, which judges fewer instances of `on epoch` | Each way in which facts change lowers `firstToJudge`. A missed one could only delay a verdict |
| 43b44500, on Ratis's threads | A defect in such a thread of a closing replica is now logged as INFO, so `no-monitor-fails` would miss it |
| 495ff652, on a changed source that waits | A waiting term saves nothing |
| 89f0ca4f, on skipped writers | It only adds waits, but for every named writer of the node |
| 84a0783a, in the fault check | Its oracle allows no verdict that it refused before, and `roll` is stricter. `lanes-start` is content with one lane in a run |
| 1ece438b, in the fault check | It only adds rules and runs. Nothing asserts that keepers were reached |
