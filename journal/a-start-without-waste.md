# A start without waste

**Problem.** At full size a cluster served 139 s after its launch, and 189 s on a day when the hosts took up to half of some machines' cores. The limit is about 14 s, and the target 60.
[Earlier work](cold-start.md) had concluded that "the work of compiling is the same whenever it is done". That is true of compiling, but compiling was only a fifth of a start.

## Where it went

At full size, each machine first spent 22 to 50 s on its start-up cache, with half of its cores or more idle. Then its eleven processes rehearsed together, for 26 to 120 s. On the slowest machine they all ran into their limit:
eleven small clusters that only keep their heartbeats going took most of it. Leases wait for the last machine, so that one sets the time for all.

We rebuilt one such machine on four cores: Meridian with six nodes, three processes of the log and 5,000 rules, with a settler and one of the log's marked busy. The threads' shares matched those of full size within a few points.
**Each figure is from one run, on a shared machine where the same start took up to a half more at another time.** These are processor seconds for one process, until all listen, with no cache.

| | quiet, as it was | quiet, with no rehearsal | busy, as it was |
| --- | --- | --- | --- |
| the main thread and the rehearsal's: classes, rules, keys and the script | 5.1 | 2.0 | 4.8 |
| monitors, links, replication and clients | 10.3 | 0.5 | 28.4 |
| the quick compiler | 4.4 | 1.5 | 6.7 |
| the optimising compiler | | | 12.0 |
| collectors, mostly touching the heap | 1.4 | 0.3 | 9.1 |
| **all** | **23.0** | **4.8** | **64.6** |

Of a plain start's main thread, the rules take 0.6 s to parse and 0.3 to plan, and classes 0.5 to load. Once all listen, they serve within 1 to 3 s, so nothing spins or polls to speak of.

## Options

The load begins at its full rate of 45,000 events a second, which takes half of the cores when warm. A warm quiet process then needs 1.3 s in 8 s.

| | a quiet process's start, s | its first 8 s of load, s | all serve after, s | worst delay, s | seconds over 0.5 s |
| --- | --- | --- | --- | --- | --- |
| as it was, with no cache, and at 30,000 a second | 23.2 | | 80 | 1.2 | 2 |
| nobody rehearses | 5.5 | 2.4 | 16 | 3.4 | 6 |
| all rehearse briefly: 16 epochs of 100 events, or 40 of 600 if busy | 15.5 | 1.9 | 53 | 1.3 | 3 |
| 20 of 200 and 40 of 1,500, with the two small cures below | 14.3 | 1.8 | 49 | 0.9 | 3 |
| the same, with three quiet ones at a time | 12.1 | | 45 | | |
| the same, all at once, with a cache that is there already | 10.3 | 1.8 | 36 | 1.0 | 2 |
| **that cache, and only busy processes rehearse** | 4.8 | 2.3 | 26 | 1.8 | 4 |
| a cache with profiles, `AOTCompileEagerly`, and no rehearsal | 9.9 | 2.0 | 27 | 2.2 | 3 |

- **A quiet process does not rehearse at its first start.** Even the briefest rehearsal took 5.5 s to save 0.5. Its cost is in starting six servers, and in keeping them alive for as long as the machine is full. The price is a colder first few seconds.
- **A busy one rehearses 60 epochs for 120, and for at most 30 s.** It has the machine nearly to itself, and so ends sooner: in 11 s for 28, at the same size. We could not load a busy process hard enough here to see what the shorter rehearsal costs, since the driver was the bottleneck.
- **A release ships the cache, and no machine makes one.** It saves each process 1.6 s, or 4 s of a machine's start, and took 21 s to make. It is trained on three of the examples, and holds neither profiles nor machine code.
  It fits only if the jars keep their times and their order, so the class path is then spelled out. It adds 88 MB to an unpacked release. A checkout has none, as before, but now by design.
- **Keys go through a JKS store, not PKCS12.** Netty stretched an empty password six times for each server. That was 0.9 s of a rehearsal, by its profile, and by that count 0.15 s of any start.
- **The compiler has no rule for the classes of TLS.** It was matched against every queued method each time that one was chosen, which grows with the square of the queue. In the failed trial below it was a third of the compiler's time. We did not time it alone.

## What failed

- **Keeping every method in the compilers' queues** (`Tier3LoadFeedback=1000`, and no `TieredCompileTaskTimeout`), so that a short rehearsal would compile all that it touches. The quick compiler took 26 s for 3.6, mostly to choose the next method.
- **Compiling from the cache's profiles without running anything.** It compiles all that the training did, takes as long as a rehearsal, and left the first seconds as late.
- **A sample of 300 rules** in the rehearsal saved 3%.
- **Taking turns** saved 15%, and became needless.
- **The JVM's own thresholds for a quiet process**, now that it does not rehearse. They save 0.4 s of its start, and the first 8 s are the same, but the next 8 take 2.05 s for 1.5. Two pairs.
- **More inlining by the quick compiler**, for the steady load. Two clusters ran side by side: both took 2.7 s in 20 for each process, and the one with more inlining compiled twice as long.

## The result on that machine

| | processor seconds until all serve | all serve after, s |
| --- | --- | --- |
| before, with no cache | 296 | 80 |
| a packed release | 122 | 33 |
| the same jars with no cache, as in a checkout | 124 | 33 |
| the release, restarted on its data | 61 | 16 |

In the third run the busy heaps' memory had been used before, and touching it took 14 s less. That hides what the cache saves. The release's first three seconds of load were late, by at most 1.8 s.
On three cores, which the warm load nearly fills, it served after 48 s, and was then up to 5.5 s late for 14 s.

## At full size

One run of the packed release of `4799d7ba`, with the full rate from the first epoch. It has other changes too, and its hosts took fewer cores than those of the run of 189 s. Every verdict was right.

| | half of the machines | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- |
| launch until its processes listen, before | 88 to 123 s | 122 to 166 s | 132 to 186 s | the cache, and eleven rehearsals |
| now | 34 s | 51 s | 59 s | two busy processes rehearsed there, and ran into their limit |

All served after 62 s. Verdicts were then up to 6.7 s late for about 14 s, while compilers took 35 cores, against 13 before. **So it is on time after 76 s, and the target of 60 is missed.**
Quiet processes listened after 8 to 23 s. On the last machine, touching the heaps took 25 s of processor time, its rehearsals began at seconds 16 and 20, and they ended 7 and 8 s after their limit.
We did not lower that limit: they had given only a fifth and two fifths of their verdicts, and slow machines need them most.

## What stands in the way

- **The busy rehearsal is now most of a start:** about 30 s of processor time, of which the optimising compiler has 8. It runs nodes, hubs and clients, though a process will be only one of the first two.
- **Touching a busy heap** takes 8 s where the memory is fresh, before anything else begins.
- **Quiet processes on a crowded machine still have only the quick compiler.** The other [pays only after five minutes](cold-start.md#the-optimising-compiler-for-quiet-processes), and would take the cores just when the load begins. That was not measured again.
- **`obligo node` has neither the cache nor a rehearsal,** so the fault check's cold starts are [as late as they were](bugs/p8-five-epochs.md).
