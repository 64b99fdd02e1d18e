# A lead moves when that helps

## The problem

[At full size](faults-after-0-3-0.md), on Meridian at `c0e0b436`, leads stayed where they did harm and moved where they did no good. A model read that run's logs and each machine's load. It was one run, so the causes are inferred.

| what it cost | what the logs show |
| --- | --- |
| a slow disk: 12 s | The settler there kept its lead for 8 s, and six nodes handed over only once the disk was quick again |
| a busy node: 12 s and 7 s, with no fault | It had given its lead away for want of cores. A minute later it got it back, on a machine that was 17% idle without it, and gave it away again |
| another: 12 s | It handed over as its host began to take less of its cores, with a slowdown of about 8 against 3 |
| a paused settler: 9 s | The election went to the lower seat, which was on that first full machine |
| a paused hub: 11 s | Its successor's machine was 95% busy. Four nodes that had been paused with it waited 3 to 5 s for their leases, and rules that search a group waited for them |
| a restarted machine: 6 s | Six leads went back to it within 2.4 s, and its cold processes then filled it for 6 s |
| a site's return: 53 s | A hub stood in on a machine whose host took 23 to 68% of its cores, and kept the lead for 20 s. Meanwhile four of its nodes took their leads back from stand-ins that worked, and waited 16 to 18 s for leases. **No partition's backlog cleared until they had them** |

We had suspected the benchmark's clients of hanging at a paused process, since the worst verdicts came as it woke. They came 1.3 s after the last lease, so we take the waking for a coincidence.

## A slow disk

| option | outcome |
| --- | --- |
| a probe's syncs against 100 ms, as it was | It takes four slow probes, so the slower the disk, the later it is found. Each process finds its own at another moment, so a lead can go to one that is as slow |
| more probes, whose times go in the pulses | not built: more syncs on every healthy disk, and a new format |
| commit without the leader's disk | not built: Ratis applies only what its own disk has |
| **compare the three on the log's own entries** | chosen. It costs no sync and no message |

A commit needs the leader's disk and one other. So another leader is quicker only if **both** followers are. In each round of 200 ms the leader notes for how long an entry that both have saved has waited for its own disk, and how long the slower of them takes for an append.
It lags if the first median of two seconds is over twice the second, and at least 50 ms. Twice, because on an equal disk an entry may wait for the sync before its own.
At first it then handed over at once, 1.2 s after the disk turned slow. But a handover costs a busy node more than a short spell of syncs of 100 ms does. So the waits must now add up: syncs of a second or more move a lead in about 2 s, those of half a second within 3, and those of 130 ms within 10.

The probe remains for `status`, for the length of timeouts, and to keep the lead from going back. A leader also no longer steps down for committing nothing while its followers are as slow as it is.

| six processes, 400 events a second, one run each | worst delay before | now |
| --- | --- | --- |
| the partition's leader has syncs of 2.5 s | it kept the lead for 15 s | 1.9 s |
| all have syncs of 2.5 s for 20 s | 17.5 s | 15 s |
| all have syncs of 0.5 s for 20 s | 3.5 s | 3.0 s |

The last two rows were run before the waits had to add up, and neither build changed a leader in them. A verdict waits for about six syncs in a row, and no choice of leader helps that.

## A starved leader

It needed a slowdown of 6, and a follower whose machine was a third idle. The second was seldom so at full size, and in one run a node stayed 80 s behind.
Now the two are compared: the follower must have had room for ten seconds, with at most a quarter of the leader's slowdown. It must not be behind with a lead of its own.
The leader's slowdown is the lesser of its median and its last second, so it stays once its overload has ended. With that larger gain, it waits 10 s and no longer 20.

[An earlier rule](a-starved-leader.md#giving-the-lead-away) with 10 s failed at full size, but it asked for only half the slowdown.

A follower that is starved or cold leaves an election to the other for 400 ms, if that one last said that it is neither.

## Going back

| option | outcome |
| --- | --- |
| never, while the stand-in keeps up | not built. It is free at first, but leads pile up on the processes that ran longest, and a ledger's events cross sites for good |
| followers that run the monitor too, so that they are warm | not built: three times the work |
| **in turn, and only while all is well** | chosen |

- A lead waits 100 ms for each unit of its number, up to 51 s, and begins again whenever a condition lapses. So 400 nodes move ten leads a second at most, and those of one machine go back seconds apart. A small cluster hardly waits.
- A stand-in whose records the log has left unacknowledged for 2 s counts as catching up, since its successor would wait for a lease.
- A seat that has been silent for long is not steady, even if no call to it timed out. Leads used to go back half a second after a pause.
- A process that was relieved for want of cores gets the lead back only 16 minutes after its rest, or when the stand-in is behind too. Its machine's room says nothing, since the lead's going made it.

**This puts off the cost of going back, and spreads it, but does not remove it.** A new monitor on a cold process still costs the verdicts that need it a second or more, and the busiest node's far more.

## What came of it

### A starved hub, on one machine

Six nodes ran Meridian at 9,000 events a second. For 30 s the hub's process shared one core with busy loops, and later all three of its partition's did. **Each run's 3,275,518 verdicts all came, and were right.**

| busy loops | the hub alone: worst delay | all three |
| --- | --- | --- |
| 40 | 2.2 s, and it kept the lead | 8.2 s |
| 200 | 9.7 s. It was replaced after 9 s of silence | 31 s. All had come 2 s after the loops ended |

Neither run reached the handover of a starved leader.

### The fault check

These runs [had failed](the-last-check-before-0-3-0.md#the-fault-check). Each was run once more, with its own seed, on four cores of a busy machine.

| run | seed | outcome | the longest wait at its cold start |
| --- | --- | --- | --- |
| `roll` | 505154 | held. So did `c0e0b436`, so that shows no fix | 2.7 s |
| `roll` | 697560 | held | 1.4 s |
| `starve` | 869083 | held, with no change of leader | 3.3 s |
| `starve` | 497039 | **failed** at its cold start, for 19 verdicts. No leader changed | 5.3 s |
| `disk` | 255180 | held | 2.2 s |
| `amend-mapped` | 409522 | held | 5.1 s, from when its proof was sent |

The other seven were not run. **Nothing here made a cold start cheaper**, so those that held owe it to the machine's load.

With the load of `starve`, fourteen processes need half of four cores once warm, and all four in their first nine seconds. Compilers then take 0.9 cores, monitors 1.0, replication 1.4, clients 0.5, and collectors almost none. So no one thread wastes it: each process interprets and compiles the same code.
[A rehearsal](a-start-without-waste.md#options) would move half of that before `/healthz` at ten times the price, and `obligo node` still has none.

### At full size

One run of `2638371d`, on slower machines whose hosts took 32 cores, so that the worst delay was 2 to 10 s with no fault. Every verdict was right.

- The slow disk's twelve leads moved after 1.2 to 2.1 s, and no other lead moved for a disk. Verdicts were then 6 s late, and up to 12 s in the next seconds, in which other leads moved. One partition's were 30 s late, since [its starved hub's handover failed](bugs/a-starved-leader-broke-off-its-own-handover.md).
- A pause cost 6 s. A site's return was no better.
- Starved leaders handed over more than thirty times, more than half of them after the site's return. Whether each of those helped is not known.

So none of the targets for one fault is met: 3 s for a loss or a slow disk, 1 s for a return, and 10 s after a site's.

**Not tried:** a new hub could have its nodes ask for their leases at once, where they now ask every 700 ms.
