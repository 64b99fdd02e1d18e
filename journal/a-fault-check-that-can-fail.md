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

## A log that does not fence

No run had ever failed on a build whose log takes the records of a deposed monitor. These guards stand behind each other:

| | guard | where |
| --- | --- | --- |
| 1 | A process ends its monitor when its replica stops leading | `MonitorThread` |
| 2 | A monitor ends when the log, or a peer, tells it of a later lease. One of an earlier term is denied a new lease | `VerdictProducer`, `OwnerState.request` |
| 3 | **The log drops a segment that has another fencing token than the lease's** | `OwnerState.append` |
| 4 | A segment is ignored unless it reaches the very offset that the lease's stream has come to | the same |
| 5 | Its digest must be that of the stream so far, or the lease ends | the same |
| 6 | A record must be readable, pass its 16-bit check, and decide only open instances, or the lease ends | `RecordCodec`, `PendingInstances.check` |

Only 3 is the fence. With 1 and 2, all that reaches it is what was already on its way. And since each stream begins at offset 0, an old monitor's bytes are nearly always far beyond its successor's, so 4 hides the lack of 3. That is why `depose` saw nothing.

**A user of a build without 3 sees no verdict twice, reversed or missing.** A deposed monitor judges saved events, so its verdicts are right, and 5 and 6 keep its bytes out. But they do that by ending the lease of the healthy successor, which starts again.
Each replica of the log then logs an error, which falsely says that a monitor was put back with its memory. So the check that can tell is `no-monitor-fails`, and what was missing was the fault.

The scenario `fence` holds back all that a leader's monitors send for 4 s, deposes it, and lets the bytes go when its successor has written for up to 2 s. The successor is the next victim, so both streams are young.
In a traced run, a successor had come to between 730 and 1,210 bytes, and its predecessor's late bytes began within that same range and ran on for 300 to 500.

| way to hold them back | why not |
| --- | --- |
| `netem` or `plug` | this kernel has neither |
| drop packets, and let TCP send them again | a link is given up after 4 s with no acknowledgement, and a takeover needs much of that. By reading; not tried |
| record datagrams and send them later, as `datagrams` does | an overdue datagram sends the link back to TCP. By reading; not tried |
| **a relay that reads on and passes nothing** | taken. It needs NAT, and UDP must be blocked |

These are all the runs of `fence` at 127eb18c, besides the traced one, which held. Builds that lack a guard had two cores, and the whole one had four.

| build | seed 514392 | 469663 | 275263 |
| --- | --- | --- | --- |
| whole | held | held | held |
| without 3 | **failed**, with 10 leases ended wrongly | **failed**, 8 | **failed**, 10 |
| without 3 and 5 | | | **failed**, with 2 records that could not be read |

Each failed `no-monitor-fails` alone. `tools/remove-guards 60 fence-records` makes the second build and runs the scenario on it.

Not shown: a build without 1 or 2. By reading, 3 then keeps its records out, and a deposed monitor that took the lease back would cost its successor a restart with no error. Nor does `fence` depose a hub, whose own records are proposed only by the process that leads.

## The review of the changes since 2ac8620d

No limit or timing was loosened. These were lost or weak:

| what | now |
| --- | --- |
| Eight runs had router threads, which went with the old core. Nothing started the lanes that took their place | four runs have `--lanes`, and fail if no lane starts. One keeps changing the number |
| No run had a stored instance ask more than eight nodes, so none reached a keeper | with nine nodes, `--loans` adds three rules about all of them, and three runs have that. A heap histogram in one showed a keeper with nine members' streams |
| With `--mapped`, any `undecided` passed if its window ran past the record's end. That was the last 2 or 3 s of most rules, and 30 s of one | sources record the 400 epochs that would have come next, and it is wrong if those decide it |
| `roll` did not notice that a process had died before it was asked to stop, and waited for ever for one that did not stop | both fail the run |
| `--rendezvous ALWAYS`, `history_events=50` and `lag_epochs=4` forced paths that a short run seldom takes | **not replaced**, since the engine has no such settings. No run is known to make a settler read its index from the disk |

The first run of `hubs-lanes` (127eb18c, seed 988469) **failed** by lateness. Twenty seconds after a kill, both hubs, the control log and three nodes handed the lead back within a second. Fourteen lanes started, and their number was changed twice.
1,399 verdicts took up to 8.5 s, with the four cores 84% busy over that spell. None of 159,637 was wrong or missing.
