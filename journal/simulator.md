# Testing the monitors in virtual time

## The problem

The monitor has many ways to be wrong that no example will show: a progress mark that speaks for an
obligation it never saw, a lease taken by a dead process, a journal trimmed an epoch too soon. And
the promises are about *when* as well as *what*. We needed runs that are cheap, repeatable, and
checked by something that cannot share the monitor's mistakes.

## The oracle

It must say when a verdict is decidable (for the delay), whether what was saved at some moment proved
it (against guessing), and whether it is decidable without one node. Evaluating every prefix of the
trace would answer these, at the cost of one evaluation for each epoch; we did not build that.
Instead a truth and the moment it is known are one signed number, so that Kleene's "or" is a maximum
and carries the moment along. The three questions are then one evaluation each, with a different
answer to "when is this epoch of this node known?".

It agrees with VeriMon on the 8,309 instances of the conformance folders. It agrees with an
outside reference evaluator, decidable epochs included, on 1,338,173 instances of 1,000 reference
cases and on 136,177 of 299 cases from our own generator. (For those, windows of a day and more were
cut to 600 and 700 epochs, which the reference can walk. One case of 300 took it too long.)

We wrote no property tests with jqwik: a seeded run is one already, and its shrinker has to know about
faults and event indexes.

## Can it fail?

Each bug was planted alone, in a copy of 83f0fff, and seeds 1 to 400 were run. With none, all pass.

| planted bug | runs that failed | mostly by |
| --- | --- | --- |
| silence is taken for absence after 20 epochs | 62 | `VERDICTS_ARE_RIGHT`; 10 only by `VERDICTS_ARE_PROVEN` |
| the register does not fence an old incarnation's records | 3 | `NOTHING_SAVED_IS_DROPPED` |
| a fingerprint is trusted without the digest | 48 | `VERDICTS_ARE_RIGHT` |
| a leader of an earlier term may take the lease | 3 | `NOTHING_SAVED_IS_DROPPED` |
| a node trims its journal without asking the other owners | 111 | `VERDICTS_ARE_RIGHT` |
| an owner ignores a settler's gaps | 315 | `VERDICTS_ARE_RIGHT` |
| a progress mark speaks for obligations that were not yet admitted | 174 | `VERDICTS_ARE_RIGHT` |
| a register's snapshot loses the hub's checkpoint | 2 | `VERDICTS_ARE_RIGHT` |
| a hub progresses its rules only every 450 ms | 20 | `VERDICTS_ARE_ON_TIME` |
| a global rule with no deadline gives up after 20 epochs | 48 | `VERDICTS_ARE_RIGHT`; 1 only by `UNDECIDED_IS_NOT_EARLY` |

The three bugs in leases and snapshots show in under 1% of seeds. The 300 or so seeds of one test run
can miss them, so run 10,000 after touching that code.

## What we got wrong

- **The first simulator missed the lost checkpoint**: 0 of 400 seeds. Our reading is that random rules
  of `on start` are mostly decided early, or do not depend on their past. The `siege` mode was added for
  that, with rules that must remember, and blows that land during recovery. It catches that bug, and
  in the first 10,000 seeds it found a real one that no other mode did (seed 9271): a dead monitor's
  delayed request took an idle node's lease, the notice was lost, and the node never learned.
- **The virtual journal let two checkpoints overtake each other** (siege seed 91), which looked like
  a monitor reading a forgotten epoch. A real journal saves them in order, and now so does this one.
- **Ten times the rules from the generator is not the same load**: 8.69 instances an event against
  3.09, in a small run. The engine benchmark cuts each rule into bands of amounts instead.

## Measured

On a shared machine of 32 cores. At 30120fd, 10,000 seeds with 97,900 faults and 4.45 million verdicts
took under two minutes on ten cores. No verdict was wrong. Two seeds failed: 9271 above, and 7448,
whose delay was 502 ms.

Seed 605 took 43 s, against a few seconds for the slowest of most campaigns. Its first rule nests
`unless` inside `unless` over a group, on 309 epochs, and a stack sample was in the monitor's
progression. At 83f0fff `backtest` matched the reference on all 1,299 cases above.

The engine at 30120fd, on one thread, with 8 nodes, 50,000 events a second and 5,000 rules:

| rules | events a second |
| --- | --- |
| as written | 154,000 |
| 10 times as many | 136,000 |
| 100 times the shapes | 78,000 |
| deadlines 1,000 times longer (12 s of trace, so none falls due; verdicts not checked) | 194,000 |

`meridian` in virtual time, with local journals, the log's copies estimated, and no wrong verdict:

| commit | nodes; events a second; rules; seconds | bytes | messages | total | lean | delay p50, p99, max (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| 6e119c6 | 40; 200,000; 5,000; 20 | 7.8% | 1.15% | 11.0% | 16.7% | 158, 358, 429 |
| 6e119c6 | 400; 2,000,000; 5,000; 10 | 9.7% | 1.04% | 12.5% | 20.3% | 158, 358, 474 |

4,000 nodes at 20,000,000 events a second did not fit: 38 GB were live after 20 of 50 epochs, with
deadlines of 30, and the run was stopped. Starting it showed that planning hashed every member of a
group for every rule, which is now fixed. A run of 1,200 nodes at 6,000,000 with 15,000 rules was
cut off unfinished after 330 s. So there are no figures above 400 nodes yet.

## At 0ac0ee1

10,000 fresh seeds of the usual mix and 2,000 of `pooled` held every invariant. Of 1,500 extreme ones, one was right but late, and is **open**:
`--seed -273000520 --mode healthy` has an `until` between two of 66 nodes, with a repeated key, and takes 502 ms, or 552 once shrunk. It has not been traced.
