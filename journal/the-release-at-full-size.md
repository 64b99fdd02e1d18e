# The release at full size

## The questions

One machine cannot hold 424 processes under the full load, and has no distance between its sites. So these need forty.

1. **Does a workload that searches groups still give every verdict?** Since [it last ran](full-size-after-0-3-0.md), rules that outgrow a hub's room have come to wait, and the heaps' shares and the rules for moving a lead have changed. No smaller run fills a hub's room with a backlog.
2. **Does the program that is released give every verdict of Meridian rightly, and what does it cost?**

The method is that of [the earlier table](where-the-time-goes.md#method). **Each figure is from one run.**

## A search of groups

`random` 91006 ran at `b7d53136`, on 40 machines of eight cores. The last verdict came 99 s after the load's end, where it had taken 109 s on other machines, and the target is 15. Seven of the eight drivers had all theirs within 52 s.
They counted 246,025,557 `met` and 143,895 `broken`, which are the independent evaluator's numbers. No process logged an error. **The checksum and the delays were not worked out,** since the cluster was given back before we saw that one driver's files had not been fetched.

The packed release of `f340c534` then ran it on 40 machines of **five** cores, which left only 16 cores idle. **All 247,114,131 verdicts came, with the independent evaluator's checksum.** Seven drivers had theirs 104 to 107 s after the load's end, and the eighth after 191 s. No process logged an error. Single verdicts' delays were not worked out.

## Meridian

The same release and machines, with the fresh seed 94107. The full load met the cluster 15 s after it served, and lasted 94 s. **All 491,092,964 verdicts came once, and were right.** [The reports](results/f340c534) are kept without their lists of processes. The later commits change only how sources begin, and `backtest`.

| | target | `929a2096`, on other machines | the release |
| --- | --- | --- | --- |
| typical verdict; slowest 1% | 0.25 s; 0.5 s | 0.60 s; 66 s | 0.28 s; 3.4 s |
| slowest 1% of saves | | 2.0 s | 0.35 s |
| cores | 65 | 113 | 99 |
| launch until it serves | 60 s, and on time | 94 s | 66 s, and late for 25 s more |
| cores that the hosts took | | 29 | 4 |

**The hosts took a seventh as much, so this shows no gain of the program.** Every target is still missed. The first seconds were up to 11 s late. From second 25 on, each second's slowest 1% took 0.4 to 1.5 s. In all, 9.5% of the verdicts took over five epochs.

| | the limit | half of the machines | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| launch until its processes listen, s | 14 | 35 | 49 | 60 | a busy process's rehearsal, we infer |
| a typical save, ms | 40 | 71 | 99 | 175 | a slower machine: its host took the most |
| a typical verdict, ms | 150 | 319 | 383 | 415 | more work: the third busiest region |
| the slowest 1%, s | 0.15 | 2.3 | 5.1 | 8.7 | that region, in the cold first seconds |

From second 20 on, replication took 42 cores, monitors 27, the kernel and the tunnels 21, links 10, clients 7, and compilers, collectors and other threads 8. Another 81 were idle. [What stands in the way](full-size-after-0-3-0.md#what-stands-in-the-way) is as it was.
