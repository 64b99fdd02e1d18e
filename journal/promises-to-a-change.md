# Journals promise to wait for a change

**The problem.** `apply` looked at the journals, and committed afterwards. A journal went on by the old rules in between, and after the commit until it heard. That gave two kinds of false verdict:
[a restatement turned a new state off](bugs/core-2-old-restatement-and-an-added-state.md#the-last-of-it-a-restatement-while-apply-runs-late-5), and [a source sealed by settings that had been replaced](bugs/k10-a-node-that-has-not-heard-of-a-change.md).

## Options

They were weighed by reading, and only the last was built.

| option | trouble |
| --- | --- |
| Ask just before the commit, or add a margin of epochs | The commit is most of the moment, and a ledger with a backlog has no pace that bounds it |
| Ask again after the commit, and log that epoch | It needs a second entry of the control log, and monitors that wait for it. It does nothing for a source |
| Seal and restate only on the control log's recent word | Every source, and each ledger that restates, stops while that log is away. It rests on clocks' rates |
| Promise only in memory, and have each new leader ask the control log | No stored item. But any failover while that log is away would stop the node, with no change under way |
| Keep the promise in the source's position, as `ExpectedTypes` is | A ledger's journal has no position, so it would be written twice |
| **Each journal saves a promise before the commit, and ends it on the control log's word** | Format level 13, and a change needs those journals to answer |

## How it works

1. The control log's leader notes the change as prepared (`ControlReplica.amendAfter`). It can be made only in that term.
2. Each journal that it concerns saves a `ChangePromise`: to take no restatement if a state is added, and to stop its source if that is changed. It answers once nothing of that kind is under way, and says how far it is. Restatements count from the greatest answer.
3. The change is proposed only if all have answered.
4. Whichever replica leads such a journal asks the control log (`PromiseKeeper`). The answer comes once every prepared change is decided, and names the version that last changed that source. The source goes on when it has that version's settings. The promise ends once the journal says so, which binds later leaders as before.

So the request that made the change owes the journals nothing. If it dies, the change is made or is not, and they ask all the same. A new leader, a restart and a restored backup all find the promise in the journal. Each promise has a random id, so a late answer ends no later one.

A stopped source is a term that awaits its settings, which existed already. So no policy of writers had to learn of it: to them it is a failover.

The promise of added events stays as it is. It must outlast the outcome, since a successor may still hold an older word of the schema. It shares step 1, and only it makes those words wait. Had the new promises done so too, a slow change would have refused posts at sources that it does not concern.

## Cost

- A source can be changed only while its journal has a leader. `apply` waited for that anyway, but after the commit.
- A changed source refuses posts with status 503 from its promise until it has heard, where it stopped only for the moment of going over. If the change then fails, it has still had the cost of a failover, which by arrival is a gap.
- If the control log goes away in that moment, those sources and all restatements wait until it is back. Verdicts stop without it in any case.
- Two more entries in each journal concerned. A restatement costs one more test of a field. Nothing was measured.

**What is left.** A promise is lost with all the disks of its journal, as a local journal's is with its one. A ledger could then restate in the few seconds that the change may still take. A restatement that was refused and comes again after the change counts, like any that arrives then, so ledgers must still be prepared first. If the state's events are new too, no ledger can be, so [a restatement says what it knows](bugs/a-resent-restatement-turns-a-new-state-off.md).

**Tests.** `ChangePromisesTest`, and the two that were marked.
