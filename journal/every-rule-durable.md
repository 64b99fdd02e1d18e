# Making every rule durable

An instance that the store did not take stayed in the heap, and held back all journals: large groups, steps of `some` and `every`, parked instances and global rules.
[journal/mechanisms/durable-path.md](mechanisms/durable-path.md) says what was built. None of it has been timed, or run on real processes.

## Groups

| tried | what the simulator said, in 100 seeds of a mode |
| --- | --- |
| one keeper for each share, and the past searched through the hubs | 8 failed in `harsh`. A hub does not tell exactly how far a closed member has come, so searches never ended |
| such members are asked directly | none in `harsh`, and 8 in `rendezvous_silent`: a dead member kept all later batches out |
| two keepers, and a member that is away is left out | none in either |

A wrong guess on the way was that new cursors began beyond a silent member. The roll call that came of it changed no count, but spares a keeper the feeding of old keys.
Two keepers double the rows and the feeds. Their matches are kept apart in a row, and for each member the one that is further counts. Merging them as they came would lose a state's change, since an answer leaves out a first value of off.

Two of 100 seeds with lost stores gave a wrong verdict about a state. A hub may date a state's first value before the window, and the owner took that for a repeat. It is now dated at the window's start.

## Steps

A cursor includes a prefix of the instances, and a step is new though its instance is old. So it gets an id at the frontier of copying. Left: steps only in the heap, which long second windows would fill;
and answering unsaved batches, after which a settler's crash would make the owner ask everything again.

A step's window is its template's, which may be 30 days. `StepReach` bounds how far before a match it can matter. What is earlier counts as a gap, so an error there could give `undecided`, but never a wrong `met` or `broken`.
The simulator's oracle lacks these forms, so tests compare runs under faults with a run that has no store.

## Parked instances and global rules

Copying every instance at its age would send each backlog through the store. So short rules are taken only while some are parked, and `Intake` stores that choice by epoch. It also says what format level 3 had taken.

A hub has no store, so it logs its facts as runs. That frees the journals, and not its heap.

## A wrong verdict

Seed 9174 of `changing` gave `undecided` for `met`. A keeper deleted a row that needs any one match as soon as some member had one.
If that match lay after the rule's last epoch, an earlier one at a slower member was never told. Keepers are now asked for every epoch, and an owner that folds a row keeps the earliest.
The cause comes from reading the code, and not from a trace. The seed fails without that change, and holds with it.

## A closed node

Its last 300 epochs never came of age, so one open instance there held back all journals until its deadline. They are now copied 300 epochs' time after the close. Copying them at once would send the end of every `backtest` through the store.
Its cursors also counted as owing its last epoch for ever. A first draft counted them as owing nothing, which on paper would have released the floor of a step that was not yet answered. They now count as those of a node at the last possible epoch.

## Not built

- **Journals behind long look-backs.** The table of events would become the only copy, so a rule's start would have to know which indexes exist.
  To trim just the journals that no look-back reads is no simpler. A change of rules logs one number for what all journals have kept, and a new rule that reads no further back starts at once, at any node. A number for each node is a new format level.
- **`journal: local`.** The journals are the only second copy of such a store. Those that no open instance reads could go, but the cluster has one low watermark.
- **A bitmap for `on epoch`** (H3, H56, P40), and running totals.
