# Taking over a cluster of the old core

## The problem

The old core is to be deleted, and what it stored must still open. Journals, pending sets (postponed epochs too), verdicts and cursors are shared. Three things cannot be derived from those:

| what | where | why not |
| --- | --- | --- |
| a node's states | its journal's checkpoint | the events that set them are trimmed |
| old instances: a trigger, and a residual for each rule | the same, or the verdict log with `journal: local` | their epochs are trimmed, at the owner and at the nodes that it asks |
| residuals of `on start` | a hub's checkpoint in the log | the same |

Every other open instance still has all its epochs, because the old core's low watermark kept them. That includes those of `on epoch`. A residual names atoms and operands only by the old planner's numbers.

## The choice

**Read in place, and convert nothing.** A converter would have to rewrite Ratis snapshots and logs at every replica, and needs its own proof against crashes. Here a monitor reads the old checkpoint at each start.
A node announces a low watermark of 0, and so saves no checkpoint, until every old instance has its verdict in the log or its row in the store. A hub replaces its checkpoint with one record. No stored format is new.

**Keep the numbering, not the planner.** The numbers depend only on the lowering, its simplifications and the order of first meeting. `OldLowering`, `OldFormula` and `OldNumbering` are that part, frozen.
They still rest on the equality of `language`'s atoms, and on the order in which its parser lists operands.

**A residual becomes the formula of a plan of its own** (`RulePlan.proving`), whose lookups ask only for what it reads. Jobs needed no other change. The store takes it as a folded residual.
An atom that the new planner has dropped reads as unknown. That is exact, since it is dropped only where its truth changes nothing.

Running the old core until its instances end was rejected: some have no deadline.

## What failed

- **Keeping old instances out of the store.** The first version left all epochs up to the checkpoint's last in jobs. It passed all five samples, and 600 simulated runs.
  But 7 of 150 runs with harsh faults lost verdicts: a successor with an older checkpoint drew that line earlier, and took for copied what had been passed over. Storing the line cured it.
  Yet one instance with no deadline would have held back every journal for ever. Now the copier takes triggers and residuals from the checkpoint, and there is no line.
- **Key for key is not enough for states.** The old core records no change for a key that is set again in the epoch of a restate, and the new one lets a reset outlast earlier values. `OldStates` adds an entry there.

## Checks

All five samples of the old core gave every verdict and an old cursor on real processes. Two of them were also killed half way through the rest of the trace.
`UpgradeTest` changes the core at a random moment of a faulty simulated run, and then crashes everything up to twice. `-Dupgrade.from` and `-Dupgrade.seeds` choose its seeds.
Seeds 0 to 39 and 1,000 to 1,119 held in each of its five modes: 800 runs.
With the operands of `implies` swapped in `OldLowering`, the sample `operands` has four wrong verdicts, and `UpgradeTest` fails too.

## The label

The core is part of the cluster's digest, which folders and peers compare. A process of the new core also accepts a label with the old core's digest, and rewrites it before it touches anything else.
So the old core refuses that folder and that peer, with no new format level. Labels are replaced one by one, and a crash between two leaves nothing to mend.
Keeping the old digest was rejected, since it needs a setting that says on which core a cluster was born.

`InheritanceTest` starts from three recorded checkpoints, with a gap, a restate and `has_past`, so it outlives the old core. `UpgradeTest` cannot.

## Left to do

The cases under 2 have [since been run](samples-of-the-old-core.md), but for an upgrade of 400 nodes and the abandoned instance.

1. **Limits of the new core that old clusters will meet.** An instance that the store does not take, or any with `journal: local`, holds back all journals while it is open. The old core let them go.
   Old instances are all decoded into the heap at once, and with `journal: local` again at every start, because that checkpoint stays in the log.
2. **Not tested:** `explain` on an old checkpoint; a backup of an old cluster that is restored onto the new core; a stand-in for a lost node during the takeover; an upgrade at full size; a checkpoint with an older part of its states, unless a simulated run happened to have one.
   An abandoned instance that has neither a residual nor its epoch stops the monitor with "the journal no longer has epoch", where the old core gave it up. We know of no way to get one but a restore of the log alone.
