# Full size, on separate machines

## The question

On one machine of 32 cores, 40 real nodes run Meridian on the new core with no late verdict, in 8.8 cores. The simulator has 400 on time, but it has no threads, TLS, Raft or real packets.
One machine cannot hold 400 processes of a GiB each. So: **do 400 real nodes in four sites start, keep up and give every verdict (U2), with the control log and with partitions that span sites? How many cores do they take?**

The smallest cluster that holds them has 40 machines of 20 GiB, which come with five cores each. One run of Meridian answers it.

## The answer

**They start, and give every verdict rightly. They do not keep up.** One run at `e9139ab4`: `bench plan --core new --warmup 240 --seconds 60 --seed 8123` at full size, with all 40 as `--machines`, in four sites 40 ms apart,
with packets of 1,500 bytes, TLS and replicated journals. The machines were virtual, and their network used their own cores.

| | |
| --- | --- |
| verdicts | 383,606,721 checked; none wrong or missing. No process restarted |
| steady delay: median, 99th percentile, most | 0.70, 15.9 and 26.5 s. 162 million verdicts were late |
| acknowledgement: median, 99th percentile, most | 0.03, 0.44 and 12.3 s |
| bytes an event; messages | 5.36; 4.4%. The simulator has 4.03 and 2.4% |
| cores | 83.5: storage 30.9, monitors 26.1, links 12.4, clients 7.4, the rest 6.7 |
| busiest node, busiest log | 0.65 and 0.96 cores |
| median process | 980 MiB |

At `9527d58` the old core kept up with the same workload in 85 cores, on another layout. It was not run here, so the new core may not be the cause.

That run did not show the cause. What there was to go on:

- Some verdicts were 11 s late in the first second, when the rate was still near nothing, and 66 cores were already busy.
- The slowest delay jumps by several seconds, and then falls by one each second. That looks like stalls, and not like a full thread.
- Acknowledgements stalled too, and they need no monitor. The network's own silences lasted at most 143 ms.
- The log's processes shared their machines with up to ten nodes. A machine may have been full.

The processes' own logs, and each machine's load and free memory, were not kept. Keep them next time, give the log its own machines, and run both cores.

## The second question

**What stalls, and does it on the old core too?** Forty nodes on one machine do not stall, and a hub's work grows with the number of nodes, so it takes the same 40 machines.
One run of each core at `718aee42` answers it, with the processes' logs, each machine's load, and a profile of a node and of a hub.

**Both cores stall alike.** With seed 8124 and 40 s, the old had a median of 0.38 s and at most 18.8, in 81 cores, and the new 0.36 and 40.5, in 81. All verdicts were right. There were four causes:

- `bench plan` kept no room for the log, though `place` does. A hub and its share of the network take 1.6 cores, and each had a machine with up to twelve nodes, which then had under a fifth of its time to spare.
- A site with no busy node got hubs with the quick compiler and a small heap, though a hub routes for every site. That site was 23 s behind.
- A ledger that had waited 200 ms probed both other replicas five times a second, each time on a new connection if the last had not answered. The handshakes took the one thread that carries all its requests, so it waited longer. This is inferred: the drivers whose acknowledgements took a second are those whose subscribers then stopped.
- A subscriber waited longer and longer for an answer to begin, but never more than 750 ms for its body. One got almost nothing for 50 s.

## The third question

Both cores stalled alike, on hubs that had full machines and on clients that probed too much. **With those mended, does it keep up, and does a process stay under 450 MiB?** One run on the same machines answers it.

**Not quite.** At `6a2a39f6`, on the old core with seed 8125, the median was 0.19 s, and 5.3% of the verdicts were late, by up to 7.6 s. The four changes were not run apart, and the drivers had another collector and a lower priority too.
One machine was full: 5% of its time was idle, its host took 13%, and its acknowledgements took up to 6.3 s, against 0.8 s on all others. Every node waits for its settlement node.

An ordinary process keeps about 60 MiB alive, so its heap now starts at 256 MiB and not 800. The median process held 446 MiB under load, and 519 at its peak, which is in its warm-up. It had held 975.
On one machine, with 24 nodes and 120,000 events a second, three runs each in turn with `647c8a0b`, the peak went from 1,046 to 1,049 MiB down to 503 to 506 at `f0a35f07`. The cores were the same: 4.41 to 5.06, and 4.47 to 4.61.

## Why fifty cores are out of reach

With almost no events the cluster takes 66 of its 80 cores. A quiet node takes 0.13: 0.048 in storage, 0.042 in its monitor, 0.027 in links, and the rest in HTTP. That is the price of ten batches, twenty copies and a hundred packets a second,
at 40,000 context switches a second on each machine, and its profile is flat. Fifty cores would need that halved. These were weighed from the prototypes' figures, and not built:

| change | would give | why not |
| --- | --- | --- |
| plain copying for journals, with leaders chosen by the control log | about 15 cores | truncation and fencing would be a new protocol of our own |
| sending the third replica only every third batch | about 5 cores | an acknowledged event would be on two disks for 300 ms |
| 50 ms between the log's entries | under 2 cores here, where a hub's time goes on records and not on entries | it takes 9 ms from a margin that is already too small |
| zstd on copies | a total share of 107% on Meridian, or 104% by column, against 120%; far more on other workloads | it adds about 0.8 cores, and a process would not start where zstd cannot load |

## The fourth question

The benchmark's drivers, which also judge every verdict, take up to a core of each machine. **With them on eight machines of their own, does each core keep five epochs on 200 cores?
And is anything lost if a machine is cut off, then a site, and then every machine loses its power?** One machine cannot drop the unsynced writes of 424 processes at this load.

**Nearly, on both cores, and nothing is lost.** There was one run of each kind, at `46ca2631`. The reports are in [results/46ca2631](results/46ca2631). A driver on a machine of its own measures no outages and no clocks, so the delays may be off by some tens of milliseconds.

| 60 s after a warm-up of 24, seed 8126 | old core | new core | aim |
| --- | --- | --- | --- |
| verdicts, all right | 384,824,471 | the same | |
| delay: median, 99th and 99.9th percentile, most, ms | 205, 483, 710, 1,664 | 218, 485, 964, 2,609 | at most 500 |
| late | 0.82% | 0.86% | none |
| cores | 78.4 | 78.7 | 50 |
| bytes an event | 4.99 | 4.92 | 3.6 |
| messages | 4.05% | 4.53% | under 4% |
| total share | 121% | 121% | under 100% |
| median process under load, and at its peak, MiB | 445, 517 | 447, 521 | under 450 |

The hosts took up to 1.5 of a machine's five cores. The bytes are a fifth more than in the simulator, and than at `9527d58` on machines of eight cores. We did not find why; on one machine they equal those of `647c8a0b`.

The run with faults was on the old core, for 174 s with seed 8127. Its ledgers kept nothing that was acknowledged, so they could not hide a loss. **All 853,070,235 verdicts came once, and were right.**

| second | fault | what followed |
| --- | --- | --- |
| 0 | none | the slowest verdicts took up to 4.6 s, which is worse than above |
| 52 | the busiest node's machine is cut off | the median stayed at 0.2 s. Some verdicts took up to 49 s |
| 72 to 87 | its site is cut off instead | the median was about 0.3 s. Some verdicts were still owed 37 s after its return, and came up to 147 s late |
| 124 | every machine loses its power, and starts again | acknowledgements took up to 58 s. The median was 39 s, and fell to 6 by the end. Some verdicts took 110 s |

`orders`, `ads` and a random workload were not run. At `9527d58` each took over 130 cores, and neither core has since shown on real processes that it needs so much less as to fit these machines.
