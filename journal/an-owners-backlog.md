# An owner's backlog in the new core

## The problem

Fifteen of [the old core's tests](old-tests-on-the-new-core.md) failed on the new core for reasons in its owner. The figures are those of the tests, in virtual time, so each repeats exactly.
Most causes were found by printing each monitor's work, frontier and open instances every few seconds.

## A failover with many holds

`FailoverTest` has 60,000 holds on processors a hundredth as fast as usual. An unrelated rule may fall 25 epochs behind, and 300 holds must get their verdicts in time. Each row includes those above it.

| change | behind, after the owner's failover | after the settler's | holds judged: owner, settler, a third node gone |
| --- | --- | --- | --- |
| none | 107 | 189 | not reached, not reached, 112 |
| the store's steps and batches shrink with `workAStep`; a restarted node is asked again at a pace, newest first (`Reasking`) | 92 | 87 | not reached, not reached, 214 |
| a settler has a second queue for batches that are 64 epochs behind; an epoch with 128 open entries is recovered on the live path | under 25 | under 25 | 124, 108, 277 |
| a batch skips a segment that has no event of any index that it asks about | under 25 | under 25 | 300 each |

The changes within a row were not measured apart. The first of them changes nothing at the usual limits. The last helps only batches about rare events, which those of holds often are.

## A node could stop for good

- **Epochs came of age by the last one declared.** If waiting instances or the log's room stopped the declarations within 300 epochs, nothing was ever old enough for the store. No old test showed this, since the old core refuses the ledger first. In a shortage, age now counts from the journal's newest epoch.
- **Waiting instances stayed after the store had them,** until their rule had room to open them. One trace had 238,000 waiting, of 180,000 open.
- **Later epochs took the room that a postponed one waited for,** and the store could not pass that one to free it. Now all epochs after a postponed one are postponed.

We first hastened the store whenever the log was short. That stopped `PostponementTest`'s tiny log, whose shelf keeps its newest 4,096 instances in the heap, at more bytes each than the pending set. So a log that is only short hastens nothing below 8,192 open instances.

## Turns and large epochs

- Turns made `DrainingTest`'s oldest instances wait just as their answers came: 123 epochs behind. Each turn also cost over a million units of work. A lasting rule now takes none while epochs are declared, if the store is under a minute away. The price is that an instance that finds no room may wait 300 epochs for the store, where its first turn could come after 8 s.
- A waiting instance takes 6 bytes and not 12 (`HeldRun`), and the 72 bytes for each rule and epoch are now counted.
- An epoch of 6 million instances had 1,486 of one rule's 20,000 verdicts after 5 s, since each roomful waited for a round. Instances that have waited are now sent at once. So are those that waited for a version of the rules, which was all that `ChangeAsLedgersBeginTest` needed.

## The heap

| what | before | now |
| --- | --- | --- |
| a status of 200,000 waiting instances allocates | 142 MB | under 0.8 MB |
| an open instance with 50,000 past matches (`Horizon`) | 2.3 MB | under 1 MiB |
| 400,000 changes of a state that a stored instance reads, with its owner away (`LastingStates`) | 17 MB | under 4 MiB |
| old versions, for each rule and version | 153 bytes | under 80 |

The last was no steady leak: further changes cost 33 bytes. Idle sessions each kept an old vocabulary, and a weak map kept those of collected plans.

The simulator's instances are too small to get a horizon. So we once gave one to every instance of catch-up that has no step, with a first span of one epoch, and left every other epoch to catch-up. Of 300 seeds none had a wrong, missing or repeated verdict. Five had one that was a few seconds late beside a silent node, for which a span waits 2 s before it widens.

## What is left

- **Large epoch.** Only a whole epoch goes to the store, and the pending set needs 4 bytes for each instance until then. To shelve a part of one would change what the log stores. `SlicedEpochTest` shows it on both cores.
- **H89.** An aggregate is not folded within its window, an instance with steps is not folded at all, and nothing is folded past a silent node. The first two get no horizon, and that of the last widens until it has everything. `SlicedInstancesTest` shows the first.
- **H81.** A process that has not heard of an added state cannot count its keys. `InstanceHeapTest` shows it.
- Owners that come back with different cursors, and run out of credit in turn, each make the replay of states begin again. That costs time only, and has no test.
- **H1.** Recovery is not paced by what hubs can take. `HubRecoveryTest.onBusyCores…` fails on both cores.
- **H63.** The rules of every version stay, at about 340 bytes for each rule that changed.
