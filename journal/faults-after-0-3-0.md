# What one fault costs at full size, after 0.3.0

## The questions

At 0.3.0, a lost or paused machine cost Meridian 3 to 11 s, its return 8 s, and a slow disk 16 s. One machine showed neither the return nor the pause, and no later build has met a fault at full size.
**What does each of those faults cost now, and what do the verdicts wait for meanwhile?** One run of Meridian on 40 machines of five cores, with eight more for the drivers, answers it. The same run is repeated after the fixes.

The [only run with 4,000 nodes](four-thousand-nodes.md#on-real-machines) ended with 20 million verdicts owed, behind a starved hub. One machine cannot hold 4,120 processes.
**Does that run now give every verdict, with the same four machines killed?** It takes the same 184 machines of eight cores, and 23 for the drivers, for about ten minutes.

Two runs on machines of five cores could not be compared, since their hosts differed so much that healthy verdicts of the second were up to 13 s late.
**What did the fixes gain?** The builds before and after them run on the same 40 machines, of eight cores, so that a fault stands out.

## The method

Meridian had 400 nodes, 2,000,000 events a second, 5,000 rules and default settings, from the packed release. Its 40 machines were in four sites 40 ms apart, with packets of 1,500 bytes. Its rate rose for 30 s, and it ran for 374 or 394 s.
Six faults came 30 to 80 s apart: a power cut of a settler's machine and of a hub's, each started again after 12 s; a pause of 8 s of one of each; 40 disk operations a second for 14 s; and a site cut off for 15 s, with its drivers.
A figure is the worst delay of any verdict that became decidable in that fault's time, rounded up by at most 6%. **Each column is one run.** For the two runs on five cores, we started 48 machines, timed a loop on each, and left out the slowest two of each site.

## Results

**Every verdict came once and was right, in all four runs:** 1.8 to 1.9 thousand million each. **No row of the table meets its target.** Only the slow disk gained clearly.

| | target | before, `c0e0b436` | after, `447b3142` | before | mid-way, `2638371d` |
| --- | --- | --- | --- | --- | --- |
| machines | | eight cores | the same ones | five cores | five cores, other ones |
| seed | | 95004 | 95004 | 95001 | 95002 |
| cores that the hosts took, in seconds 45 to 62 | | 3 | 6 | 17 | 32 |
| healthy, in those seconds: typical; worst | | 0.3; 1.0 s | 0.3; 1.0 s | 0.3; 3.7 s | 0.5; 9.7 s |
| a power cut: settler; hub | 3 s | 2.8; 3.3 s | 2.8; 3.6 s | 4.1; 3.7 s | 5.6; 16 s |
| a pause: settler; hub | 3 s | 2.9; 4.4 s | 3.3; 4.1 s | 8.7; 11 s | 6.1; 5.9 s |
| the machine returns and takes its leads back: settler; hub | 1 s | 2.9; 2.7 s | 2.0; 1.7 s | hidden by other delays | hidden |
| a slow disk | 3 s | 9.7 s | 3.3 s | 12 s | 30 s |
| a site returns: until 99% take under a second again | 10 s | 13 s | 11 s | not within 33 s | not within 60 s |
| cores; bytes; messages | | 86.6; 8.6%; 3.1% | 86.9; 8.6%; 3.2% | 89; 9.5%; 3.5% | 97; 9.8%; 3.4% |

The last build was not run on five cores. So the mends for starved machines, which are most of [those for leads](a-lead-moves-when-that-helps.md), have not been shown to gain anything at this size: on eight cores, three fifths of the time was idle.

| row | why it is missed | what was tried |
| --- | --- | --- |
| a power cut or a pause | Leads move after 1 to 2 s, and the successor then redoes about 4 s of its node's usual work | The successor's share of time for that was raised. It gained nothing here. A warm monitor at a follower was not tried |
| the return | Each hand-back is such a change of leader | They go in turn, which spreads them over 40 s. After the site's return, the worst verdicts therefore took about 2 s for 40 s more, where before they were under 1.2 s after 15 s |
| a slow disk | The leads now move within 2 s, and the rest is the change of leader | |
| a site, on five cores | The backlog clears only as fast as processor time is spare. In the first run, every partition also waited 20 s for four leases of a starved hub | Leases now overtake a log's backlog. That was shown only in the simulator |

- The run after the fixes also had 5.4 s at second 166, with no fault. A host took 3.2 of one machine's eight cores just then, so we infer that this was the cause.
- The mid-way run's 30 s were one partition's. Its hub's host took up to 79% of the machine, and the hub broke off its own hand-over. That has been mended since.
- We first blamed two delays of the first run, of 12 and 7 s, on the restarts that they followed. They came when one busy node on a starved machine got its lead back.

## 4,000 nodes

The build was `740123c1`. The seed, the rate, the 40 partitions and the 184 machines were as in the earlier run, with 24 drivers. Four machines lost their power from second 69 on, ten seconds apart, and each was started again after 13 s.

| | `dc7faed5` | now |
| --- | --- | --- |
| verdicts mistaken, repeated or extra | 0 of 2,031,828,461 | 0 of 2,219,943,062 |
| verdicts still owed | 19,964,348 | **0**, some 10 s after the load |
| all processes answer after | about 180 s | 75 s |
| seconds 30 to 49: cores for a million events a second; bytes an event | 95; 7.9 | 76; 6.6 |
| seconds 30 to 49: the median delay; the 99th percentile | 0.29 s; 30 to 50 s | 0.14 s; 22 to 29 s |
| the worst delay while machines died | | 8 s |

**This does not show that a starved hub is mended,** since these hosts took only 4 of the 1,472 cores. That was shown on one machine.
The first minute is still very late: one partition's nodes fell up to 37 s behind as the rate rose, and had caught up at second 70. We did not find out why. From second 112, 99% of the verdicts took about 0.3 s. Bytes were 13% of forwarding, and messages 7%.

All these runs took 436 core-hours, of which that one took 225.
