# Room for open instances

## The problem

Only counts of old instances bounded an owner's heap. One huge epoch, long windows at a silent peer, or instances with many matches could fill it. In `InstanceRoomTest`, a thousand instances with a hundred matches each
took 5.1 MB, with nothing to stop a million of them.

## Decisions

**One mechanism: an instance that has no room stays declared and unopened.** `HeldRules` did that already for rules that take too much time. The pending set and the journal have all that is needed to open it later.

**A rule may open an instance while it holds less than is free.** Switches share their packet buffers in this way. It needs no weights, and no list of which rules are to blame.
We weighed stopping the declaration of epochs, which is simpler but stops every rule, and an equal part for each rule, which leaves a broad rule a five-thousandth.

**Nothing is counted by rule until a third is taken.** Opening an instance costs an addition. In a shortage all are counted again whenever a sixteenth has changed.

**Slabs and jobs are evicted whole.** Their arrays and matches are shared among rules. To take out only the heaviest rule's instances would free little, and the rest would then be blamed on the others. Those are opened again at once, for one round trip.

## What failed

With no reserve, a rule whose instances were three times the estimate filled nearly all the room without overflowing it. A small rule beside it was then 20 epochs late. Heavy rules must now leave a quarter, and are evicted if they leave under an eighth.

Several rules of one event that read one obligation with more matches than the room were evicted, opened again together, and evicted for ever. A slab or job with one instance of each rule now counts as an eighth of the room at most.

A hundred small rules filled the room exactly, so the least error in the estimate evicted them, and they came back in the same millisecond. Admission now stops at seven eighths.

Waiting instances had no bound of their own: an epoch of six million held 21 MB beside a room of 9. Declaring now stops at half a room more. That is the one shortage which stops every rule, at about 30 million instances in 3 GiB.

## Not done

- States cannot wait in the journal, and have no bound (H81).
- The events of the epoch in hand, the matches of a single instance and the instances of hubs' own rules are not in this room.
- No ledger is slowed by it. Instances that wait hold back the journals, so in the end a disk fills.
