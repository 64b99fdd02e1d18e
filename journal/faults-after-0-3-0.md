# What one fault costs at full size, after 0.3.0

## The questions

At 0.3.0, a lost or paused machine cost Meridian 3 to 11 s, its return 8 s, and a slow disk 16 s. One machine showed neither the return nor the pause, and no later build has met a fault at full size.
**What does each of those faults cost now, and what do the verdicts wait for meanwhile?** One run of Meridian on 40 machines of five cores, with eight more for the drivers, answers it. The same run is repeated after the fixes.

The [only run with 4,000 nodes](four-thousand-nodes.md#on-real-machines) ended with 20 million verdicts owed, behind a starved hub. One machine cannot hold 4,120 processes.
**Does that run now give every verdict, with the same four machines killed?** It takes the same 184 machines of eight cores, and 23 for the drivers, for about ten minutes.

Two runs on machines of five cores could not be compared, since their hosts differed so much that healthy verdicts of the second were up to 13 s late.
**What did the fixes gain?** The builds before and after them run on the same 40 machines, of eight cores, so that a fault stands out.
