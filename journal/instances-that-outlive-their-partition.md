# Instances that outlive their partition

**Problem.** After all copies of a partition were lost, `accept-loss` gave up every instance before its cut. An order with a month to go never got a verdict, though it could not have had one, and its owner still had its row.
Nothing says which instances the lost log had closed. A row goes only some time after its verdict, and an instance has no row for its first 300 epochs.

| option | why or why not |
| --- | --- |
| keep what an old copy of the partition had open | [tried](rare-faults-of-storage.md#attempts-that-failed). It halted nodes |
| the log swallows their verdicts until the owner has judged every row through an epoch | the owner cannot say when that is, and a row that it overlooked would get a second verdict. One silent node would also cost all rows their verdicts |
| put a row back only once it is known to be open | a shelf grows at its end only, so a row that waits for a silent node would keep all later ones off it |
| **put all back at once, and let each row prove for itself that it had no verdict** | chosen, and the only one that was built. A row that is overlooked is merely still in doubt |

## How it works

1. The control log records `readThrough` with the loss: the later of the cut and an epoch that no node has ended. The partition passes it on with each lease.
2. The owner's `Salvager` puts back every row of its store, and then the lasting instances of the epochs that it had not copied, from the journal. A `Return` record names them and says how far it has come, so a successor goes on from the shelf's end.
3. Such a row is **in doubt**. The `Judge` evaluates it by the epochs through `readThrough` alone, as it does when a rule ends. If those decide it, it is retracted: the log closes it, and gives out no verdict.
4. Once every node that it reads has answered that far and it is still open, the row notes this, and is judged like any other. Until then it is not folded.

## Why no instance gets a second verdict

Suppose that the lost log had a verdict for a row. An owner gives one for four reasons only.

| reason | why the row is retracted |
| --- | --- |
| answers proved it, perhaps before a late event cast doubt on it | they were of epochs through `readThrough`, and more answers never undo a proof. If a journal has since lost or dropped such an epoch, the row reads a gap or an unknown state, which retracts it too |
| its rule was abandoned, or had ended | the control log still has that version. If it was lost too, there is no `readThrough` |
| its trigger came late, and was given up as it was declared | such an instance has no row, and late events are passed over in the journal |
| its trigger was lost | it has no row to prove anything with, so `DurableOwner.giveUp` retracts it |

A close is a gap without end, and decides windows that lie wholly ahead. So a gap in the last epoch counts for those too. From then on the shelf lets one verdict through, as it always does.

The old machines of a partition may only have been cut off. If an owner still heard them, they could log a verdict by later events. So if any partition has had other machines, every process must have the newest deployment file, which shuts them out, before the nodes are asked.

This assumes that no journal which was lost as well, and is then sent again, had been beyond both the cut and every other node. That is the case in which [nothing bounds what was judged](what-storage-must-assume.md#all-copies-are-gone).

## When somebody does not answer

At first one silent process cost every instance its verdict, for good and with no word from the command. So did any site that was recorded as lost, since a stand-in does not run while its partition has halted.

| option | why or why not |
| --- | --- |
| go by the nodes that answer | a silent one may have been ahead of them, and a row that it had decided would get a second verdict |
| go on at once, and record `readThrough` later | rows that are decided meanwhile are retracted, unless they wait. Waiting needs a bound for each node in the control log, the lease and the rows |
| **need fewer answers, and wait for those** | chosen, and the only one that was built. A silent node costs time and no verdict |

A process is needed only if there are old machines to shut out. A node is answered for by whichever replica leads it. One that is lost with its site has ended no epoch that anybody will read again, but for those of a surviving copy, which the control log's leader now asks. Its later epochs are a gap, and `readThrough` reaches the first of them, so a row that they may have decided is retracted.
If an answer is still missing, the partition stays halted and the command names whom it waits for. Journals accept their own losses meanwhile, since that may be what keeps a node silent.

`LostSiteTest.anOpenInstanceOutlivesItsPartitionThoughANodeIsAway` has a silent node, a silent process and a lost site.

## Short rules (K30)

An instance of a short rule had no row, and so no verdict, even if its trigger came after the loss and before the cut. But the store can hold such rules, as it does while a node is away. So the `Salvager` now also puts back each one whose rule reads beyond `readThrough`. The proof above does not depend on a rule's length.
The first version took every short rule of the last 600 epochs. It gave the same verdicts, and made a row for each instance only to retract it.

**Cost.** Those 600 epochs of the journal are read once more, and a cluster with only short rules uses its store for a while. That was not measured, nor run on real processes.

**Tests.** `SalvagedInstancesTest.soAreThoseOfAClusterWithOnlyShortRules`, and the rule `brief` among its restarts. Before, none of the 20 instances had a verdict.

## What is still given up

- Instances of `on epoch` and `on start`, which have no rows (`SalvagedInstancesTest`, marked `K30`).
- One of a short rule in an epoch that the store had copied already, which takes a rule of over 300 epochs and a lasting one beside it. Or one that reads beyond the loss only by its steps.
- One that reads a gap or an unknown state, even if the gap is older than the loss. A row cannot tell a ledger's gap from a trimmed journal.
- One of a late trigger that had no row yet.
- One whose rule is abandoned while it is in doubt, or whose store is lost later, if the journals have dropped what it read. It then gets no verdict, where another would be `undecided` (marked `K31`). Nothing says whether a version was made before the loss, when the lost log may have had those verdicts. To tell, the loss would have to be logged with the number of the newest version, and the rule be answered for until its rows are out of doubt. That is not built.
- All of them, if the control log was lost too, or the operator says `--give-up`.

**Cost.** A row in doubt waits until all its nodes have reached `readThrough`, even if one of them decides it later by itself. If the store was never used, the whole journal's lasting instances are judged again.

**Tests.** `SalvagedInstancesTest` loses a partition once or twice under six kinds of rule, restarts monitors between any two commits, and demands no second verdict and every first one. `AcceptedLossTest`'s marked test passes unchanged. Another of its tests had demanded that such an instance be missing, and now demands its verdict.

**On real processes.** In one run a node had 200,000 orders with 30 days to go, over half of them too young for the store. A tenth were filled, and half of those verdicts read. Then all was killed, and both partitions' folders deleted. One machine was killed again two seconds after `accept-loss`.
The other 180,000 were filled afterwards. Each was `met` once, and none of the first tenth got a verdict again.

**A wrong guess.** The first run of the new test kept nothing. Its deadlines were 300 epochs, and a rule lasts only from 600.

**A lead that was ruled out.** An instance whose steps waited for a silent node got no verdict after `accept-loss`. On real processes, that node was at epoch 360, another at 700, and the cut was 750. The instance that stayed open beyond 750 was `met`. The one that the silent node's epoch 618 broke was retracted, as any is that the epochs through `readThrough` decide.
It cannot have had a verdict, but to know that takes a `readThrough` for each node, which changes the control log, the lease and the rows.

## An attempt at K31, which failed

`Judge.decideAsOfTheLoss` was made to judge an abandoned row like any other in doubt, by taking out its first retraction. The marked test then passed: all 200 instances were `undecided`. But `theEndOfARuleGivesNoSecondVerdict` had 20 second verdicts, of a rule that was abandoned before the loss.

So the two cases must be told apart, and a version's start does not do that, since an abandonment acts at once however late its version starts. `ControlState` knows the newest version as it applies the loss, so no new command is needed. That number would have to go into `AcceptedLoss` and `LostVerdicts`, which changes the control log's snapshot, the lease and the shelf.
It was not built, for a second reason too. A row would then wait for its nodes' answers though its rule is abandoned, and to abandon is how an operator gets rid of rows that wait for a silent node.
