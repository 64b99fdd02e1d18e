# Results

[Benchmarks](../docs/benchmarks.md) defines the workload and every figure. Each row here is one run, with every verdict checked unless it says otherwise.

## The present engine at full size

Commit `9527d58`: 400 node processes, 2,000,000 events a second and 5,000 rules, for 60 s from a cold start, with replicated journals, TLS and fsync. Each run had 40 virtual
machines of eight cores, in four sites 40 ms apart, with packets of 1,500 bytes. `./obligo place` placed the folders from a sample of 6 s, and each machine generated only its own nodes' events.
Before a first start each process [rehearses](../docs/deploying.md) on made-up events, which took up to two and a half minutes. The reports are in [results/9527d58](results/9527d58).

The seed was 7101. The engine was tuned on other seeds, but we had used this one of `orders`, `grid` and `ads` to choose the JVM's options. The checksums and budgets are those of the reference oracle and its estimate.
The machines share their hosts, which took up to two of a machine's eight cores away, and their network is tunnelled. One set of machines can be 1.5 times slower than another.

**Only `meridian` meets the aims for delay, cores and bytes. No workload meets the one for a hub's work.** Figures that miss are bold.

| workload | verdicts | wrong | delay p50 / p99 / p99.9 / max, ms | messages | cores | a hub's cores |
| --- | --- | --- | --- | --- | --- | --- |
| aim | | 0 | p99.9 within 500 | under 5% | under 100 | under 0.5 |
| `meridian` | 333 M | 0 | 118 / 324 / 443 / 1,154 | 3.6% | 85 | **0.94** |
| `random-addressed` | 105 M | 0 | 208 / 496 / **1,175** / 2,897 | **6.4%** | **133** | **1.9** |
| `grid` | 77 M | 0 | 178 / 876 / **7,947** / 8,551 | **5.1%** | **114** | **1.4** |
| `parcels` | 129 M | 0 | 1,099 / 6,499 / **8,447** / 11,431 | **6.2%** | **169** | **3.2** |
| `random` | 99 M | 0 | 1,301 / 7,963 / **10,023** / 15,599 | **6.1%** | **173** | **3.2** |
| `orders` | 183 M | 0 | 398 / 55,455 / **83,839** / 91,775 | **8.2%** | **175** | **2.3** |
| `orders` again, with all processes at one priority | 183 M | **unchecked**: 4,343 had not come | 348 / 58,879 / **81,087** / 104,447 | **7.9%** | **167** | **2.2** |
| `ads` | 148 M of 155 M | **unchecked** | 10,063 / 63,199 / **81,151** / 87,167 | 4.98% | **151** | **3.3** |
| `ads` again, waiting longer | 155 M | **unchecked**: 2 had not come | 4,327 / 91,391 / **111,487** / 145,791 | 5.00% | **172** | **3.8** |

An unchecked run is one in which some driver gave up: after 12 to 35 s with no verdict, or 48 s after the end. Its checksum then cannot match, and its delays leave out what had not come.
Every sampled verdict that did come was right. Other nodes were still catching up when those drivers left, so the rest may have come later, but **we have not shown that**. `ads` has no complete check at full size.

| workload | bytes an event | budget | over the budget; aim 1.5 | byte share | lean share; aim under 100% | the simulator's bytes | real over simulated; aim within 15% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `meridian` | 4.07 | | | 8.2% | 17% | | |
| `random-addressed` | 12.67 | 4.73 | **2.7** | 20.5% | 47% | 11.73 | +8% |
| `grid` | 6.90 | 2.62 | **2.6** | 55.4% | 55% | 6.33 | +9% |
| `parcels` | 16.91 | 7.54 | **2.2** | 84.4% | **104%** | 13.80 | **+23%** |
| `random` | 20.39 | 7.22 | **2.8** | 32.8% | 75% | 21.74 | -6% |
| `orders` | 16.67 | 7.18 | **2.3** | 28.2% | 66% | 15.16 | +10% |
| `ads`, and again | 21.10, 23.53 | 9.00 | **2.3, 2.6** | 45.6%, 50.8% | 84%, 94% | 20.23 | +4%, **+16%** |

The simulator ran the first 9 s of the same traces, with no limit on the processor. A run that fell behind had not yet sent all its bytes when the counting ended, so those of `ads` are too low.

- **`random-addressed` keeps up.** Its first four seconds are late. After them the p99.9 is 481 ms, and the maximum 709.
- **`grid` keeps up, but for a burst.** At second 30, a node whose monitor takes 0.6 of a core gets a burst, and its verdicts are up to 8.5 s late for ten seconds. The busiest node's monitor takes 0.83, and a few of its verdicts are late throughout.
- **`parcels` and `random` stay seconds late, and do not fall further behind**, or only slowly. The busiest nodes' monitors take 0.94 of their one core, and a hub's monitor and routers 2.1 cores.
- **On `orders`, the busiest node never catches up** while the load lasts. Some instances of many other owners, from the first epoch on, are then decided only after the load has ended. We infer that they wait for that node's past.
- **On `ads`, the hubs and the busiest nodes fall behind** from the first second.
- Ratis, the copies and applying the log take 34 to 41 cores on every workload, links 12 to 24, and clients 8. The median process holds 1.05 GiB and the largest 4.4, most of it [taken at the start](../docs/deploying.md).

### Disturbances

These are on `grid`, whose own burst at second 30 is in each of them. The aim is that everything is on time again within 30 s, and that bytes for each event never double.

| from second 10 | wrong | worst delay | on time again | most bytes an event in a second, against 6.9 |
| --- | --- | --- | --- | --- |
| a hub's machine is cut off for good, at second 11 | 0 | 4.1 s | after 4 s, as far as it was before | 9.3 |
| 10 s at three times the rate | 0 | 49 s | **not while the load lasted**, at the two busiest nodes. The median was back at once | 9.6 |
| the busiest node's process is paused for 10 s | **unchecked**: 69 M of 77 M had come | over 57 s | **not before the drivers gave up** | 7.8 |
| the same again, with a profiler, and waiting longer | **unchecked**: 43,850 had not come | 135 s | **90 s after the load ended** | 8.1 |

In the paused runs a follower took over within a second, and gave the lead back 5 to 8 s after the pause. The node's new monitor then used its whole core for about a minute or more, and decided almost nothing.
In the second run, 80% of its time was in `Settler.resumeDeferred`, which goes through all the deferred obligations again and again. Reading the journal was 3%.

### In the simulator, on fresh seeds

Commit `133d83a`, at the same size, with no limit on the processor. Each run counts 3 or 4 s after 40 epochs of warm-up. The folders' checksums all equal the reference oracle's, and Meridian's own checker found nothing wrong.
The p99.9 of the delay was at most 405 ms in every run, and the maximum 505, on `ads`.

| workload | bytes an event | over the budget; aim 1.5 | byte share | lean share; aim under 100% | messages; aim under 5% |
| --- | --- | --- | --- | --- | --- |
| `meridian` | 3.85 | | 7.7% | 16% | 2.6% |
| `unaddressed` | 7.96 | | 16.1%, where the earlier engine had 16.3 | 34% | 4.1%, where it had 1.0 |
| `scattered` | 6.70 | | 13.1%, where it had 17.3 | 27% | 2.4%, where it had 1.5 |
| `orders` | 14.8 | **2.1** | 24.8% | 58% | 4.9% |
| `grid` | 6.87 | **2.6** | 55.3% | 55% | 3.9% |
| `ads` | 20.1 | **2.3** | 43.2% | 80% | 4.9% |
| `parcels` | 13.5 | **1.8** | 67.1% | 83% | 4.8% |
| `random`, seeds 8101 to 8110 | 13.3 to 25.6 | **1.7 to 2.7** | 27 to 111% | 70 to **122%**; three are over | 3.1 to **8.1%**; six are over |
| `random-addressed`, seeds 8201 to 8210 | 7.8 to 15.7 | **1.7 to 2.2** | 25 to 59% | 35 to 72% | 3.5 to **5.2%**; two are over |

The named workloads had seed 8101. The worst of the twenty is `random` with seed 8109, at 2.7 times its budget and 122% of the lean collector.

### Earlier trials

The same size and kind of machines, before the last changes. Each is one run. [The journal](irregular-workloads-on-machines.md) has the smaller trials.

| build | workload | wrong | delay p50 / p99.9 / max, ms | bytes an event | messages | cores |
| --- | --- | --- | --- | --- | --- | --- |
| just after `f8c8536`, with no router threads | `grid` | 0 | 159 / 9,335 / 9,959 | 6.8 | 5.0% | 113 |
| | `orders` | 0 | 380 / 22,431 / 23,775 | 16.1 | 6.7% | 158 |
| | `ads`, with 12 hubs | unchecked | collapsed, and left no report | | | |
| `57d2ca0` | `orders` | 0 | 356 / 22,735 / 24,031 | 16.4 | 7.5% | 164 |
| | `ads` | unchecked | 50,847 / 91,391 / 94,399 | 13.1 | 4.2% | 124 |

The report of one more run of `orders` on the first build was lost unread. `orders` is worse at `9527d58` than in both of these, and we have not found which change did that.

# The earlier engine

**Every figure below is of the earlier engine**, whose last commit is `e7836e7`. Each was measured at the commit that it names, and none has been repeated.

## Meridian at full size

Commit `32a34f5`: 400 node processes, 2,000,000 events a second and 5,000 rules, for five minutes after 40 epochs of
warm-up, with replicated journals, TLS and fsync.

The machines were virtual ones in four sites 40 ms apart, with packets of 1,500 bytes. The regions shared 104 of two cores. Each settlement node had one of
four cores, and the log had 12 such. Their network is tunnelled, and their clocks were measured and corrected.

**We ran it twice, on two sets of machines, and the results differ greatly.** The first set was slower: the same checking cost its drivers 1.5 times
the CPU. All its drivers ran beside their nodes. With the second, the drivers of the 12 busiest regions ran on four more machines, which also held 16 quiet regions.
We do not know how much each difference counts.

| figure | aim | second set | | first, slower set | |
| --- | --- | --- | --- | --- | --- |
| verdicts wrong, missing, extra or repeated | 0 | 0 of 1,582,162,808 | met | 0 of 1,583,867,593 | met |
| byte share | under 10% | 6.9% | met | 7.0% | met |
| message share | under 2% | 1.59% | met | 1.69% | met |
| total share; lean share | | 117.2%; 14.6% | | 117.2%; 14.8% | |
| delay: p50, p99, p99.9, ms | | 158, 291, 364 | | 181, **555**, **7,355** | |
| delay: maximum, ms | 500 | **706** | **missed** | **9,495** | **missed** |
| the same four for `broken` alone | 500 | 179, 281, 334, **554** | **missed** | 210, 388, **6,067**, **9,359** | **missed** |
| verdicts over 500 ms | 0 | one in 20,000 | | one in 95 | |
| acknowledgement, p99, ms | under 100 | 38 | met | 84 | met |
| cores, all processes | under 60 | 48.6 | met | **73.4** | **missed** |
| median process at its peak, MiB | flat, under 400 | 285 | met | 294 | met |
| largest process at its peak, MiB | flat, under 3,072 | 2,714 | met | 2,719 | met |
| the kernel's byte count over the program's | within 5% | 1.000 | met | 1.000 | met |

- **Second set.** Of 76,760 late verdicts, 76,694 were on their way while some machine's TCP timed out, which was so in 2% of the epochs. The slowest were of one
  region, and met timeouts at one machine of the log. The busiest region had two bursts. In the warm-up, verdicts took up to 1,091 ms.
- **First set.** The busiest regions' machines were saturated from the start, much of it by compiling, and the busiest had a burst at second 10. All were on time
  again only at second 40. After that the slowest verdict took 1.7 s, in another of its bursts.
- On the second set, the kernel's count leaves out the 12 machines whose drivers ran elsewhere.
- The largest processes are the busy nodes, whose heaps were fixed at 2,300 MiB. The median process's memory rises by 20 to 30 MiB in the first two or three minutes, and then stays.

![Delay, cores and memory during the run](results/meridian.svg)

![The same on the slower machines](results/slow-meridian.svg)

## Other journals and workloads

The same commit and size, for 32 s on the second set and 40 s on the first. Journals are replicated unless it says otherwise. No verdict was wrong.
The reports are in [results/](results).

| workload | verdicts | byte share | message | total | lean | delay p50 / p99 / p99.9 / max, ms | over 500 ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `meridian`, `journal: local` | 189 M | 6.9% | 0.74% | **9.4%** | 14.5% | 150 / 294 / 356 / 477 | 0 | 46 |
| `holds-only` | 372 M | 7.6% | 1.43% | 120.9% | 15.5% | 202 / 317 / 383 / **688** | 23,548 | 57 |
| `one-settler` | 187 M | 5.8% | 1.60% | 115.2% | 12.1% | 313 / **1,197** / **1,235** / **1,389** | 65 M | 59 |
| the same with packets of 9,000 bytes (`bfc27c2`, other machines) | 187 M | 5.3% | 1.37% | 111.1% | 11.2% | 159 / 334 / 384 / **507** | 2,177 | 50 |
| `unaddressed` | 187 M | 17.2% | 2.04% | 126.0% | 36.4% | 154 / 327 / 384 / **736** | 8,068 | 66 |
| `scattered` | 186 M | 18.0% | 2.74% | 125.5% | 37.5% | 138 / 316 / 374 / **625** | 968 | 77 |
| *on the slower set:* `journal: local` | 228 M | 7.0% | 0.87% | 9.6% | 14.8% | 174 / **2,363** / **5,143** / **5,743** | 4.8 M | 68 |
| `holds-only` | 452 M | 7.7% | 1.52% | 121.1% | 15.6% | 251 / **2,771** / **3,531** / **4,775** | 21 M | 86 |
| `unaddressed` | 228 M | 17.6% | 2.27% | 126.8% | 37.4% | 191 / **2,967** / **4,943** / **5,763** | 12 M | 102 |
| `scattered` | 228 M | 26.9% | 6.13% | 136.2% | 56.1% | 332 / **7,575** / **21,023** / **30,095** | 67 M | 147 |

- With replicated journals the **total** is more than central forwarding's, since two more disks must have what the rules
  can see. Those copies stay inside a site. With `journal: local` it leaves nothing out, and is under a tenth.
- **Only one row keeps the maximum of 500 ms.** On the slower set, the runs were late for their first 25 to 35 seconds, and `scattered` throughout.
- `one-settler` puts a million events a second through one node, which had eight cores, and its driver eight more. It used 1.7. With small packets its
  batches were acknowledged up to a second late while its monitor's thread was under half busy. It takes in and copies out 500 Mbit/s, which is about all that these
  tunnels carry at that packet size, so we take that for the cause. On the slower set it fell 20 s behind, and the run was stopped with no report. [The journal](one-busy-node.md) has
  one more run, which was late.

In the simulator, where computing takes no time and journals are local, the earlier `0ac0ee1` gave these, for four seconds after the warm-up. None was wrong.

| workload | byte share | message | total | lean | delay p99 / max, ms |
| --- | --- | --- | --- | --- | --- |
| `meridian` | 6.8% | 0.73% | 9.3% | 14.3% | 308 / 453 |
| `holds-only` | 7.5% | 0.61% | 11.2% | 15.2% | 308 / 428 |
| `one-settler` | 5.2% | 0.52% | 7.6% | 11.0% | 308 / 462 |
| `unaddressed` | 16.3% | 0.95% | 18.9% | 34.6% | 308 / 444 |
| `scattered` | 17.3% | 1.50% | 20.2% | 36.2% | 273 / 428 |

## Other businesses

Four small workloads, whose generator was last in `4cbec19`, with `journal: local`, for 20 s. They have serial, text and composite keys, hot keys, and
deadlines of hours. The real rows are of `0ac0ee1` on one quiet 32-core machine, and come from a random
sample of 88,000 to 100,000 verdicts. The simulator's rows are of the earlier `e053bdc`, with smaller samples. All figures leave out 40 epochs of warm-up. None was wrong.

| workload | nodes | events a second | run | byte share | message | total | lean | sampled delay, p99 / max, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `exchange` | 14 | 69,000 | real | 6.4% | 0.96% | 9.2% | 32.7% | 371 / 404 |
| | | | simulator | 5.9% | 1.05% | 9.1% | 30.2% | 373 / 413 |
| | | 152,000 | simulator | 5.1% | 0.48% | 7.8% | 27.6% | 373 / 418 |
| `shop` | 24 | 59,000 | real | **11.0%** | **2.22%** | 15.7% | 64.5% | 254 / 386 |
| | | | simulator | 9.9% | **3.48%** | 16.5% | 58.3% | 244 / 363 |
| | | 110,000 | simulator | 7.8% | 1.91% | 13.0% | 49.4% | 233 / 368 |
| `scheduler` | 36 | 57,000 | real | **13.8%** | 1.98% | 17.9% | 60.7% | 353 / 402 |
| | | | simulator | **10.9%** | **3.35%** | 16.0% | 47.7% | 363 / 408 |
| | | 111,000 | simulator | 8.8% | 1.79% | 13.0% | 40.7% | 373 / 403 |
| `telecom` | 20 | 50,000 | real | **12.6%** | **2.93%** | 15.7% | 45.1% | 293 / 388 |
| | | | simulator | **12.4%** | **5.48%** | 17.4% | 44.7% | 318 / 373 |
| | | 92,000 | simulator | 9.1% | **3.42%** | 12.8% | 33.3% | 323 / 363 |

Over these 20 s, three of the four **miss** a tenth on real processes, at 1,600 to 2,500 events a second for each node, where packets weigh most. The faster rows
have twice the traffic, for 12 s. In the warm-up, up to 1% of the sampled verdicts were **late**, and took up to 866 ms.
Over 60 s, the real byte and message shares are 9.8% and **2.15%** for `shop`, and **12.2%** and **2.23%** for `scheduler`.
[The journal](unseen-workloads.md) has the causes, and the rules that cannot be made cheap.

## Losing machines

At full size, at `32a34f5` on the second set: one run of 76 s, with none of 416 M verdicts wrong. Its shares were 7.1%, 1.61%, 115.4% and, lean, 14.9%.
Each machine was cut off from all the others, and stayed so.

| cut off | a successor led after | verdicts that needed it | the others | all back on time |
| --- | --- | --- | --- | --- |
| the machine of a settlement node, at second 50, in a burst | about 1 s | up to 1.5 s | up to 0.6 s | for epochs from second 52 |
| a log leader, at second 65 | about 1 s | up to 1.4 s | not told apart | for epochs from second 68 |

Shortly before the first cut, with no fault, a few verdicts took up to 0.8 s.

![The run with two machines lost](results/faults.svg)

On the slower set the first cut came at second 9, when verdicts were 4 s late already, so the 6 s that they reached cannot be laid to it. The log leader's cost up to 1.5 s.
None of 312 M verdicts was wrong, and the shares were 7.3%, 1.78%, 113.3% and 15.4%. [The journal](taking-over.md) has where the time goes.

## Smaller measurements

| what | result | details |
| --- | --- | --- |
| 40 nodes and 200,000 events a second on one 32-core machine (`3f196e4`, three runs) | none wrong; shares of 5.2%, 1.45%, 110.1% and 11.2%; p99 290 ms and at most 416, warm-up included, on 6.5 cores. The first version has a byte share of 6.6% or more and delays of up to 3.6 s, on 8.4 cores, but starts in 19 s against 35 | [against the first version](first-version.md) |
| `./verify` on two cores of a busy machine (`3f196e4`) | passes in 10 min 20 s | |
| the engine on one core, collector included (`6c3c8b3`) | 421,000, 444,000 and 480,000 events a second (each the median of three), which **misses** the aim of 500,000. At worst, ten times the rules cost 1.10 times as much, a hundred times the shapes 1.33, and far longer deadlines 1.89 | [engine speed](engine-speed.md) |
| a Flink job that checks one rule centrally, on the same events (`6eb3f84`, 40 nodes) | Obligo sends a fifteenth of the bytes. Flink needs 0.3 cores to Obligo's 7.7 for 5,000 rules, and answers in 7 ms to its 160 | [against Flink](against-flink.md) |
| whole keys, no relays, or no batching | 15%, 18% and 20% of central forwarding, in the simulator | [keys, routes and flushing](keys-routes-and-flushing.md) |

## 1,200 nodes

`meridian` with 1,200 node processes, 6,000,000 events a second and 15,000 rules, for three minutes, with replicated journals, TLS and
fsync. The 320 machines were in four sites 40 ms apart. The regions shared 232 of two cores and 40 of four; the 48 settlement nodes had 24 of four, and so
had the log. Drivers ran beside their nodes. It ran once before and once after mending what broke, with one seed, on two sets of machines.

| commit | verdicts | wrong | byte / message / total / lean share, % | delay p50 / p99 / p99.9 / max, ms | late | acknowledgement, p99 | cores | median / largest process, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [`3f6b3a8`](results/1200-nodes-3f6b3a8.json) | 2,877 M | 0 | 8.1 / 1.97 / 118.7 / 17.1 | 178 / **537** / **3,807** / **6,379** | 1 in 115 | 40 ms | 173 | 322 / 1,349 |
| [`3f196e4`](results/1200-nodes.json) | 2,877 M | 0 | 8.0 / 1.90 / 118.5 / 16.8 | 162 / 330 / **871** / **2,207** | 1 in 690 | 44 ms | 154 | 299 / 2,721 |

The maximum is still **missed**. The slowest verdicts came in the first ten seconds, when one settlement machine was saturated. After second 12 none took over 831 ms, and the busiest region's
burst to 360,000 events a second cost at most 575, where it had cost 2,300. [The journal](beyond-meridian.md) has what broke, and what was done.

## Growth

Commit `02c8d67`, **in the simulator**: the production monitors and codecs, `meridian` at 5,000 events a second a node, local
journals, four sites, and four seconds after 40 epochs of warm-up. [The simulator](mechanisms/simulator.md) says how each figure is taken.
Packets are those in and out.

| | 40 nodes | 400 nodes | 4,000 nodes |
| --- | --- | --- | --- |
| rules, hubs | 500, 4 | 5,000, 8 | 50,000, 80 |
| verdicts checked, wrong | 4 M, 0 | 40 M, 0 | 403 M, 0 |
| **byte** / message / total / lean share, % | **5.3** / 0.86 / 7.8 / 11.3 | **6.8** / 0.73 / 9.4 / 14.4 | **9.8** / 1.32 / 12.6 / 20.6 |
| delay p99 / max, ms | 358 / 424 | 308 / 433 | 308 / 457 |
| **the median node**: packets a second | 27 | 27 | 27 |
| connections | 2 | 2 | 2 |
| CPU, ms a second | 14 | 7 | 8 |
| its monitor's heap, MiB | 2.8 | 2.8 | 3.4 |
| the compiled rules, in every process, MiB | 0.2 | 1.5 | 11.9 |
| a real process before any events: live heap / resident, MiB | | 13.0 / 175 | 25.2 / 209 to 235 |

The largest of each kind:

| | nodes | events a second | packets a second | connections | CPU, ms a second | heap, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| a hub, with its state machine and its nodes' events | 400 | 306,000 | 1,288 | 74 | 132 | 7 |
| | 4,000 | 474,000 | 4,138 | 208 | 300 | 25 |
| a settlement node | 400 | 93,000 | 401 | 39 | 96 | 56 |
| | 4,000 | 257,000 | 648 | 64 | 287 | 153 |
| a region | 400 | 57,000 | 119 | 11 | 166 | 70 |
| | 4,000 | 266,000 | 826 | 72 | 906 | 331 |

With ten times the nodes, the median node sends the same. Ten times the rules make its live heap 1.9 times as large, and its process 1.2 to 1.3 times.
The median hub, whose nodes send as many events as before, has 1.3 times the CPU and three times the packets.

What this does not show, or shows to be tight:

- The byte share has little room at 4,000 nodes. The run is short, has no burst, and leaves out handshakes. At 1,200 nodes, real machines gave 0.3 to 0.4 points
  more than the simulator, which here would be **just over a tenth**.
- Hubs write to each other, so that part of a hub's packets does grow in step with the cluster. At 4,000 nodes it is two thirds of them.
- The busiest region's own events take nearly all of its monitor's thread, and a burst would be too much for it.
- A node remembers every peer that it has written to. By estimate that comes to 10 MB at 4,000 nodes, after some ten minutes. Added to the
  idle heaps above, it would make the growth **a little over twice**.
- The status lists every node, so the process that is asked for it reads a report from each, though it connects to only one in 64.

[The journal](growth.md) has the designs that were tried.

```sh
./obligo simulate --workload meridian --nodes 40 --rate 200000 --rules 500 --seconds 4
./obligo simulate --workload meridian --nodes 400 --rate 2000000 --rules 5000 --seconds 4
OBLIGO_JAVA_OPTS="-Xms62g -Xmx62g -Xmn8g -XX:+UseParallelGC -XX:ObjectAlignmentInBytes=16" \
  ./obligo simulate --workload meridian --nodes 4000 --rate 20000000 --rules 50000 --seconds 4   # 13 minutes on 8 cores
```

## To reproduce

```sh
./obligo bench plan run --nodes 400 --rate 2000000 --rules 5000 --seconds 300 \
  --machines a{1..26},a b{1..26},b c{1..26},c d{1..26},d \
  --settlement-machines sa{1..4},a sb{1..4},b sc{1..4},c sd{1..4},d \
  --log-machines la{1..3},a lb{1..3},b lc{1..3},c ld{1..3},d    # add --journal local, or --workload NAME

# On each machine, with a copy of run/ and one start time for all:
./obligo machine run/deployment.json NAME --restart &
./obligo bench drive run NAME --start UNIX_TIME --part NAME.json   # name more machines to drive theirs from here

./obligo bench merge parts/*.json --report report.json
tools/chart report.json > chart.svg
```

For 1,200 nodes, give `--most-nodes 4`, and in each site 58 `--machines`, 10 `--large-machines`, and 6 each for settlement and for the log.
