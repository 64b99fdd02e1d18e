# The new core at full size, on separate machines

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

**The cause is not known.** What there is to go on:

- Some verdicts were 11 s late in the first second, when the rate was still near nothing, and 66 cores were already busy.
- The slowest delay jumps by several seconds, and then falls by one each second. That looks like stalls, and not like a full thread.
- Acknowledgements stalled too, and they need no monitor. The network's own silences lasted at most 143 ms.
- The log's processes shared their machines with up to ten nodes. A machine may have been full.

The processes' own logs, and each machine's load and free memory, were not kept. Keep them next time, give the log its own machines, and run both cores.

## The second question

**What stalls, and does it on the old core too?** Forty nodes on one machine do not stall, and a hub's work grows with the number of nodes, so it takes the same 40 machines.
One run of each core at `718aee42` answers it, with the processes' logs, each machine's load, and a profile of a node and of a hub.

## The third question

Both cores stalled alike, on hubs that had full machines and on clients that probed too much. **With those mended, does it keep up, and does a process stay under 450 MiB?** One run on the same machines answers it.
