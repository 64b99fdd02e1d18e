# Attacking totals, the gate and a hub's laggards

A model that did not write them attacked [folding](folding-matches-as-they-come.md), [the gate](a-gate-for-ledgers.md#one-gate), [laggards](many-laggards.md) and [relays](relaying-between-hubs.md).
It held them against V1 to V5, V8, D7, L4 and L5 of the [promises](../docs/promise-checks.md). Each run was made once, with local journals, on four crowded cores.

## What broke

[Laggards delayed rules that did not need them](bugs/laggards-delayed-other-rules.md), and stopped them while other members were silent.

## On real processes

| attack | faults | result |
| --- | --- | --- |
| Sums beyond 64 bits, counts, a ratio, `max`, `some`, `every`, a nested window and a global sum. Many limits were the true value, or one off. `dacec842` stored the first instances | an upgrade, a gap, a silent member, three kills of nodes, a change of rules, a paused log process | all 4,546 verdicts agreed with a separate evaluator, and none was reversed |
| Two nodes that await each other, with large triggers in heaps of 200 MiB | a silent member, and all of the log paused for 15 s | no batch was refused for over 15 s. All 108,000 verdicts came once, and were right |
| 22 nodes, of which 18 lag by 40 epochs, with a `nodes` rule, a gap and a close. This was after the fix | seven paused for 20 s, and a log process killed | all 1,200 verdicts were right. The rule that needed no laggard stayed within 6 epochs |
| The fault check's `hubs`, on 7 nodes in two sites, seed 90417 | hubs killed, paused, cut off and parted | 93,273 verdicts, none wrong or missing. **It failed `on-time-again`** three times |

Those three verdicts took 5 to 6 s just after the cold start, before any fault, while a compiler shared the cores. The run was not repeated. Whether its hubs relayed anything was not measured.

## In the simulator

120 seeds of `language_harsh` from 7710000 held every invariant, before the fix. A trial build let a batch name only one laggard, made totals and folds from two matches on, and delayed or paused a third or more of the nodes.
After the fix, so did 30 seeds of `harsh` from 7740000, and 25 of `language_changing` from 7720000 without the delays. With the usual limits, so did 6 of `faulty` from 7730000, on 44 nodes with the delays.

## Not tried

The other modes, `explain`, sources or one-way cuts at the gate, and instances stored by `2ac8620d`.
