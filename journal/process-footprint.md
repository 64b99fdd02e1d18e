# The HTTP server, and what an idle process costs

**Problem.** 400 processes run four to a two-core machine, each in under 400 MiB. A test cluster starts a dozen on two cores.

**The server.** A JVM with Netty already listening, and a server that reads a body and says "ok". C1 only, two runs each, on a busy machine.

| | CPU to start | CPU for 3,000 posts of 10 KB | resident |
| --- | --- | --- | --- |
| the JDK's server, on virtual threads | 0.55, 0.56 s | 0.85, 0.94 s | 73 MiB |
| Vert.x 5.2.3 | 0.72, 0.81 s | 0.67, 0.69 s | 80 MiB |

At ten requests a second, Vert.x's advantage is under 0.1% of a core. The JDK's server was kept: it is smaller, needs no dependency, and
its streams block, which makes backpressure a matter of not returning from `write`. Its price is limits that are set by system properties,
and no word when a silent subscriber has gone, for which a space is written once a minute. Helidon and Javalin were not measured.

**A whole process**, with 5,000 rules and three journal replicas, until its port answers:

| | wall | CPU | resident |
| --- | --- | --- | --- |
| both compilers | 1.8 s | 4.2 s | 130 MiB |
| C1 only | 1.6 s | 2.3 s | 112 MiB |
| both, with an AOT cache | 1.2 s | 1.8 s | 125 MiB |
| C1 only, with an AOT cache | 1.0 s | 1.5, 1.6 s | 123 MiB |

With C1, about a third of a second each goes to the deployment file (Jackson's data binding), the rules, and TLS.

Nine nodes taking 20,000 events a second between them, before the monitors did any work: 171 to 187 MiB and 56 threads each. Half a minute
in, one of them used 14% of a core: 5.4% compiling, about 5% in storage, 2% in HTTP and 1.4% in the copy links. All 326 of its acknowledgements took under
50 ms, and 252 under 10.

**Reading the log only at leaders.** Any replica could serve a subscriber, which would spread the load. But a follower hears of a commit
only with the next entry or heartbeat, up to 300 ms later, which is most of the delay budget; and one that is cut off looks like a quiet log. So
each partition is read from its leader, filtered there, and merged at whichever process was asked.

Tried on nine real processes at 3,000 events a second, following the log as JSON at a process that holds none of it:

| | |
| --- | --- |
| a partition's leader paused for 7 s | that partition was silent for 1.53 s, which is the reader's own timeout; the other never for 0.3 s |
| a partition's leader killed | silent for 0.9 s |
| the followed stream against a later read | the same 351,340 verdicts, none twice |
| 30 subscribers that never read, at one process | its peak was 198 MiB, against 204 for the process with the working subscriber |
| the whole log as JSON | 38 MiB in 0.45 s |

## Heaps that only ever grew

In five minutes at full size the largest RSS went from 825 to 1,433 MiB, in steps. It was no leak. After a backlog, a region with a heap of
1,940 MiB had about 70 MB alive, and a settlement node with 2,828 MiB about 60; all else outside the heap came to 250 MiB.

G1 began to mark at 45% of the heap, and gave memory back only when under 30% was in use after marking. So a heap that a burst had grown could never shrink.
It grew easily, too: G1 scales its limit on time in pauses by the heap's share of the maximum, so our 20% was 1.5% for a heap of 312 MiB that may reach 8 GiB.

100 nodes on 34 machines, whose speeds vary, with each machine loaded as at full size. Heaps are in MiB.

| marking at, least and most free, `GCTimeRatio` | settlement nodes' heaps, at their largest and at the end | the busiest region's | its time in pauses |
| --- | --- | --- | --- |
| 45%, 30 to 70%, 4 (after a backlog of 40 s) | 5,312 to 2,828; 4,808 to 3,400 | 2,036 to 1,940 | 2.5% |
| 45%, 20 to 60%, 1 (the same run) | 1,536 to 812; 2,052 to 980 | (second busiest) 906 to 700 | 1.5% |
| **35%, 20 to 55%, 1** (after a backlog of 4 s) | 312 to 284 or 304, all four | 478 to 366 | 4.7% |

With the last, the largest RSS was 536 MiB in second 16 and 540 in second 96, and the median 227 and 235. The longest pause was 75 ms. The backlogs differ, so the first
two rows show that those heaps do not come back, and not what they would have been. On one fast machine the old settings had looked flat, at 312 to 416 MiB.
