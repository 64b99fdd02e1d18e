# Where the time goes

## The questions

One machine cannot hold 424 processes under the full load, and has no network between its sites. So these need forty.

1. **At full size, how much of the machines' time goes to computing, sending, disks and waiting, how far is that from the limit, and why are the last verdicts last?**
2. **What do the processes do once a searching workload has turned to its keepers?** We had no profile of that.
3. **With cheaper keepers and a bounded `status`, does that workload give every verdict? And does it shorten Meridian's tail if a starved leader hands over?** The simulator has no handshakes and no starved machines.

## Method

Each run has 400 nodes, 2,000,000 events a second and 5,000 rules for 64 s, with default settings. The 40 virtual machines have five AMD EPYC cores each, in four sites 40 ms apart, with packets of 1,500 bytes.
Their speeds differ by up to two times, their hosts are shared, and their traffic goes through tunnels on their own cores. Eight more machines drive the load. **Each figure is from one run.**

`tools/machine-time` reads each machine's threads, disks and interfaces every 2 s. The report has each node's delays, and the logs say when a process began to serve. Profiles are the JVM's own, which see no time in the kernel.

## Meridian: the table

Commit `33921644`, seed 91002. All 332,363,471 verdicts were right. For a request, a machine's figure is that of its slowest node.

| phase | the limit | half of the machines | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| launch until its processes listen | 14 s | 104 s | 134 s | 143 s | all were computing, and some are slower |
| launch until its monitors work | 14 s | 144 s | 145 s | 145 s | **waiting for others**: no lease came until the last machine listened |
| an epoch is saved: typical | 40 ms | 83 ms | 167 ms | 1,983 ms | a slower machine: its host took 1.9 of its 5 cores, and it led a settler |
| the same: slowest 1% | 40 ms | 431 ms | 703 ms | 5,887 ms | the same |
| a verdict arrives: typical | 100 ms | 431 ms | 991 ms | 2,815 ms | the same |
| the same: slowest 1% | 100 ms | 5,119 ms | 6,143 ms | 13,311 ms | a slower processor, which needed 3.7 cores for what took others 2.4 to 2.9 |
| the load, until its last `met` | 64.1 s | 65 s | 65 s | 65 s | by driver, in whole seconds. The backlogs had cleared |

Over all requests, a save took 69 ms and its slowest 1% 483. A verdict took 363 ms, and its slowest 1% 5.4 s. A quarter took over 500 ms.
**Two machines of forty made the tail.** Nearly every region settles some payments at the settler on the first, so nearly every machine's slowest 1% waited for it.

| cores of 200 | during the start | under load | the limit under load |
| --- | --- | --- | --- |
| monitors | 17 | 27 | 4 |
| replication: packing, copies, syncs and applying the log | 35 | 42 | 16, with the next two rows |
| sending between monitors, with handshakes | 7 | 10 | |
| ledgers and subscribers | 13 | 8 | |
| compilers | 33 | 6 | 0 |
| collectors, and other threads | 50 | 5 | 0 |
| **all processes** | **153** | **98** | **20** |
| the kernel's own threads and the tunnels | 11 | 24 | |
| taken by the hosts | 3 | 11 | |
| idle, with a disk at work | 0 | 4 | |
| idle, waiting for the next epoch or an answer | 33 | 63 | |

Of all that time under load, 39 cores were in the kernel. The median machine sent 18 Mbit/s and its disk was busy a quarter of the time, so neither is a limit.
Though a third of the cores were idle, five threads waited for one on the median machine: every node's epoch ends at the same moment.

**How the limits were counted.** A save is one round trip between sites. A verdict adds half of one for the answer, and one for the log's commit. A start is 424 plain starts of [6.5 s](cold-start.md#serving-in-half-a-minute) on 200 cores.
The cores are the [prototype's shell](the-fixed-cost-of-replication.md#the-floor-and-what-is-left) at 24 ms a second for each process, [packing](packed-copies.md) at 2 µs an event, about 2 cores for applying the log, which is a guess, and [monitors](the-new-cores-time-at-full-size.md#the-floor) at 2 µs an event.
**So the cores are five times the limit, the typical verdict 3.6 times, and the start ten times.**

## What we did about it

| finding | change | what it gave |
| --- | --- | --- |
| Some machines had more work: 1.9 to 3.2 cores, by the processes' mean costs. `place` took an event to cost the same everywhere, but a quiet node's cost over three times a busy one's | costs fitted to that run | 2.3 to 2.9 by the same costs. The table's run has it, and measured 2.1 to 2.9 on all but the slow processor |
| The tail is a few slow machines, while their followers have room | a starved leader hands over | see below |
| After a searching workload's load, monitors took 75 cores. Four fifths of that was `status`, which drivers poll: it counted each waiting instance for each of 348 members | wide windows are counted only so often | 82% of the monitors' samples became 39%, mostly now for stored instances |
| the same | a count that took long is told again, for twenty times as long, up to 30 s | by design about 5% |
| A hub sorted a rule's facts in order to count them, in 9% of its samples | it only counts | 0.5% in the next profile |

**Handing over**, in its first form and on other machines, whose hosts took 22 cores: eight leads moved between seconds 10 and 34. The worst delay rose to 16 s meanwhile. From second 36 on the slowest 1% took 0.8 to 2.3 s, where the table's run had up to 6.
Two runs on different machines prove little. With all machines full, that form moved 49 leads and made matters worse, so it was [made stricter](a-starved-leader.md).

## A searching workload

Seed 90117 of `random` searches a group of 348. Neither run finished, and no verdict was checked. These are cores of 200.

| seconds | `127eb18c`: 8 to 28 | 34 to 62 | with filtered keepers: 8 to 28 | 34 to 62 |
| --- | --- | --- | --- | --- |
| monitors and routers, with other threads in the first run | 56 | 59 | 49 | 55 |
| replication | 41 | 32 | 40 | 37 |
| handshakes | 1 | 10 | 1 | 4 |
| collectors | 9 | 16 | 9 | 17 |
| idle | 21 | 6 | 26 | 10 |
| Mbit/s sent, in all | 680 | 1,230 | 730 | 740 |

The keepers' traffic is gone, but **these machines are too small for this workload before any keeper works.** The hubs' machines had under a tenth of their cores idle from the start. Once they are behind, half of a router's time goes to answering open batches with lists of late members.

A third run, at `019ed263`, had the paced `status`, which no longer showed in its profile, and the stricter hand-over. It had 96 million verdicts after 150 s, of about 102 by our estimate, and they came at some 60,000 a second when we stopped it.
Handshakes again took 10 cores from second 34. Nodes then spent 55% of their time on stored instances, going through 348 members for each row, and routers 42% on open batches.

## What went wrong

- **The first two runs of Meridian measured the drivers.** To get figures for each machine we ran five drivers on each machine of five cores, and two of those were saturated: the slowest 1% took 42 s. The report now has each node's delays.
- The very first also met its load before it served, since one machine needed 165 s to start. It stayed up to 74 s behind, and every verdict was right.
- We had blamed the keepers for the slow minute after the load. It was our own drivers' `status`, and an operator's console would have done the same.

## The release

**What does the release cost on each kind of workload, and how does it come back from faults? Does a searching workload keep up on larger machines?** The README's table needs every row at one commit.
These are single runs of `596d8bdc`, whose [reports](results/596d8bdc) are kept without their lists of processes. Meridian had five cores a machine, and the others eight, as their earlier runs did.

Meridian was later than earlier commits had been on other machines. **Is it the release or the machines?** So `2ac8620d` ran on the same ones, with its defaults. In three sites it starts with no rehearsal.

| | Meridian, seed 91003 | the same at `2ac8620d` | `random-addressed` 91005 | `orders` 91007 | `random` 91006 |
| --- | --- | --- | --- | --- | --- |
| cores of all processes | 96 of 200 | 110 of 200 | 179 of 320 | 186 of 320 | 185 of 320 |
| cores that the hosts took | 23 | 24 | 43 | 34 | 39 to 47 |
| a save: typical; slowest 1%, s | 0.07; 0.6 | 0.10; 2.9 | 0.08; 0.7 | 0.07; 0.8 | 0.08; 0.9 |
| a verdict: typical; slowest 1%; the last, s | 0.40; 5.8; 8.7 | 0.47; 15; 83 | 0.94; 36; 78 | 1.2; 38; 75 | 8; 162; 210 |
| verdicts over 500 ms | 34% | 48% | 78% | 88% | nearly all |
| monitoring bytes an event | 4.2 | 5.7 | 18.5 | 21.3 | 57.8 |
| copies, against a lean collector | 1.12 | 2.37 | 1.15 | 1.18 | 1.10 |
| total share | 62% | 124% | 155% | 86% | 479% |
| verdicts, in millions; mistaken; missing | 334; 0; 0 | 334; 0; 0 | 197; 0; 0 | 198; 0; 0 | 247; 0 in the sample; **82** |

- **On these machines the release is better than `2ac8620d` in every row, and neither is on time.** Its start is slower: 141 s until all monitors work, by half of the machines and by the last alike. The older one was ready in under 75.
- Meridian's machines divide as in the first table: monitors 26, replication 41, the kernel and tunnels 18, idle 64. A typical save took 91 ms on the median machine, 191 at 90% and 1,343 on the last, whose host took 1.9 cores. No lead moved under the stricter rule.
- **The irregular workloads are tens of seconds late with a fifth of the cores idle.** Their last verdicts belong to busy nodes: some on machines with one core idle or less, and one on a machine with two. We took no profile of those runs. They have not gained: `orders` took 175 cores at `9527d58`, with a median of 0.4 s, on other machines.
- **The searching workload collapses on eight cores a machine too.** Verdicts slowed from second 50, and a third were missing when the drivers gave up, 160 s after the load. Monitors then took 126 cores and collectors 51. There were 53 changes of leader, three of them for starvation.

A second run of Meridian, with seed 91004, lasted 154 s. All 803,170,903 verdicts were right.

| fault, for 15 s | worst delay | as before, after its end | at `299ac1fe` | target |
| --- | --- | --- | --- | --- |
| the busiest settler's machine is cut off | 4.6 s, and 5.4 s after its return, in a run whose healthy worst was 1.3 to 5 | | 7.4 s | 2 s |
| a site is away | 39 s | 30 s | not within 45 s | 10 s |

Two more things showed:

- [One process hung at its start](bugs/two-carriers-waited-to-load-a-class.md), which cost a run.
- **No run here had the processes' start-up cache.** From a checkout, the launcher's class path names a folder that only a packed release has, and the cache is then skipped in silence. So a packed release may start sooner than these figures. That is not mended, nor measured.

## What stands in the way

We stopped here, at five times the limit in cores, because the release had to be checked.

| obstacle | the measurement | what would remove it |
| --- | --- | --- |
| Replication costs for each batch, and hardly for each event | 41 cores for 12,000 appends a second and the log, against the prototype's 10. [Fewer wake-ups](the-fixed-cost-of-replication.md) gave 6% | several nodes in one process with one log, or a lighter library. Either changes what is stored |
| Every owner waits for the slowest settler | two machines of forty made the tail, and delays reached 16 s while leads moved | a follower whose monitor is warm, so that a lead can move at once |
| A backlog at a large group makes each row dearer | stored rows and open batches each go through hundreds of members, and then take half of the time | one frontier for a group, which rows share |
| Each JVM compiles the same code | 153 cores for 140 s at a start | the same shared process |
