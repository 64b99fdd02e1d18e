# What a successor replays

## The problem

[At full size](faults-after-0-3-0.md), the hand-over of a busy node cost 7 to 12 s, a paused settler 9 s, and a site's backlog took 10 s after its last lease, and 22 s at one busy owner. A model looked for waste in the simulator, on Meridian with 1,000 rules. Each figure is one run, and every verdict was right.

## Where the time goes

| the fault | how busy it usually is | charged as | on time again after its return |
| --- | --- | --- | --- |
| the busiest owner is lost for 1 s | 0.2 | warm | 1.5 s |
| the same | 0.6, with workers | warm | 5 s |
| the same | under 0.5 | cold at first | 9 s |
| a settler and two owners are lost for 30 s | 0.37 | warm | 16 s |
| a settler and one owner are lost for 30 s | 0.1 | warm | 4.6 s |

- **An owner's successor does about 4 s of its usual work again.** It reads each epoch that has an open instance, checks and opens those, and asks again. Its settler reads the epochs that rules look back on.
- **A backlog costs what it would have cost on time.** One of T seconds at a monitor that is u busy needs T·u/(1−u), which is 17.6 s in the fourth row. A profile of the fifth had the usual shape.
- **So what counts is the spare time.** At full size, those monitors waited four to six times as long as they ran, beside compilers that had just woken. We estimate that the busy node had a third of a core and needed a quarter, which turns 4 s of work into 11.

We found no sign that a client or a link waited for a paused process. One delay of 13 s "just after the waking" began when the busiest node and a hub changed their leaders within a second.

## A share for the old instances

With workers, new epochs had up to four times the budget of the instances that a successor recovers. While the present was behind, those got a fifth of its time, and the newest of them, which are the likeliest to be decidable, came last. Now the two have the same, as they do without workers.

| the second row | worst delay | 99th percentile | verdicts over 500 ms |
| --- | --- | --- | --- |
| before | 6.5 s | 3.3 s | 555,000 |
| an equal share | 5.3 s | 2.6 s | 630,000 |

So more verdicts are late, by less. `BusySuccessorTest` shows the order. It has not been measured on real processes.

## Not built

- **To recover the newest epochs first.** Fewer verdicts would be late, but the worst as late. The store, the routers' passes and the journal's release all go in the order of epochs.
- **To serve a backlog strictly oldest first.** In the fourth row some verdicts of every second came only near the end, so the worst took 45 s where 31 might do. We did not find which queue does that. The backlog would end no sooner.
- **To give parked instances a share while the present is behind.** They get none, which may be why the busy owner's came only after the load had ended. But verdicts that the fault did not touch would pay for it.

## Built and not kept

In a later run's backlog, `Census` and other periodic walks over slabs were about a tenth of one ordinary owner's samples. We guessed that they were scanning closed instances, and [skipped those by the word](skipping-closed-instances.patch).
No simulation changed. But in a profile of a simulated pause of 20 s, `Census` had 2.0% of the monitors' samples before and 2.2% after. So its cost there is in the instances that it samples.
