# A fault check that can fail

At 79f4c43 the fault check passed while about half of [the promises](../docs/promises.md) were broken. It asked for verdicts only after every node
had closed, struck again 4 s after each recovery, and lacked the requests and faults behind the known bugs.

## What changed

- After each fault the cluster is left alone for 12 s, and what is owed must come within 5 s. A follower that is left in silence fails a run, and so
  does an error in a process's log. [The check's README](../faultcheck/README.md) names each check.
- The oracle had two excuses, and has neither now. An instance of `on start` is owed a verdict even if its version begins after the close.
  An `undecided` is allowed only for a rule that an operator asked to abandon, and only once the request was sent.
- States are now evaluated by bisection, so that a run can have many keys. `test_logic.py` compares that with the contract's words.
- The check draws random rules itself. On seven seeds, with 11,000 to 15,000 instances each, its evaluator agreed with one that was written separately.

## The new scenarios at 79f4c43

All are runs of the suite `regressions`, with seed 5101, on four cores of a machine that was otherwise busy. The load of `--accounts` changed between
them, as is said below, so that seed now gives other events there.

| run | result | the bug that it fits |
| --- | --- | --- |
| `return` | **failed**: a position went back from epoch 400 to 330, and two ledgers were refused | W5 |
| `change-after-burst` | **failed**: about 52,000 instances that the events decide were `undecided` | W4 |
| `cut-source` | **failed**: `obligo verdicts` got nothing for the 22 s of the cut | W14 |
| `restore-log` | **failed**: monitors threw null pointers again and again, and verdicts never came | W8 |
| `restore-log-rules` | **failed**: wrong verdicts, all of the rule that the undone version had in another form | W7 |
| `restore-log-closed` | **failed**: over 10,000 verdicts were overdue, and the cluster never settled | W9 |
| `restore-partition` | **failed**: verdicts stopped, and the next change of rules was never answered | W10 |
| `log-outage` | **failed**: six instances that were met were logged as `broken`. No process died, and verdicts were on time again | W2. It did **not** show H1 |
| `busy-restart` | **held** with its cores to itself. Beside another cluster, which filled them, it **failed**: one false `broken`, and lateness that proves nothing | W2. It has **not** shown W1, for which it was meant |
| `far-sites` | **held**, in four runs with four shapes of load | it was meant for W2, and has not shown it |

The bugs are matched by their symptoms, from outside. One run of `jabs` with router threads, seed 4101, held; no run with router threads has shown a bug.

## What did not work

- `busy-restart` held five times while its load was being shaped. It was killing the leader of another node that has the same three seats. The table has the runs since.
- `log-outage` first had five times the load. That filled the cores before any fault, so its failure said nothing. H1 needs a group of some twenty nodes.
- `restore-log` first missed W8, which needs a trigger with one short instance and one that outlasts the restore. `--accounts` now has those.
- `obligo verdicts` took 9 s to start on busy cores, which counted as silence. The load now waits until it has connected.

## After the first fixes, at ffec0c9

`return` held, and so did a short run of `jabs` with random rules and racing operators. `log-outage`, with the same events as above, and `restore-partition` gave
no wrong or missing verdict. Both **failed** `on-time-again`, with waits of 6 and 13 s, in spells in which another cluster filled the same cores. Alone, with fresh seeds, both [held at d91ac8d](earlier-fault-runs.md#before-those).

## The review of these changes

- The new evaluation of states agreed with the old in 252,000 random queries, and the old scenarios' rules and events were unchanged where compared. On twelve more seeds, the evaluator
  agreed with the separate one in the verdict and the deciding epoch of all 62,355 instances.
- The longer calm had lost faults that come back to back. The suite `hurried` has the old timing.
- Any line with the status 503 passed in a followed read. It must now name a partition, and may not come after 5 s of health.
- The random rules had an operator with no deadline only at the top. Six more now nest one.
- `evidence-is-true` took payload for declared fields, and so failed `huge-epochs` wrongly. It now reads the declarations.
