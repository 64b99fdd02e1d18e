# Attacking trimming, salvage and the index on disk

Three new mechanisms throw data away or bring it back: [claims on journals](trimming-each-journal.md), [instances that outlive their partition](instances-that-outlive-their-partition.md) and [the index in scratch files](one-index-of-the-past.md).
A model that did not write them read them and ran them. It found no wrong verdict, no second one, and no monitor that could not resume.

## What was checked

A program worked out each instance's truth from what its ledgers had sent. Each run was made once, with three machines on one host.

| promise | run | result |
| --- | --- | --- |
| a journal keeps all that an absent node can read | Five nodes with a retention of one epoch. One ledger was silent for 2,300 epochs. Meanwhile came an upgrade from `dacec842`, a change that had that node read another journal and added a long look-back, and a machine's death. The rules had steps, a group, a state, a place from a field and `on epoch` | 22,800 verdicts, all right, none missing. One journal had dropped epochs from after the silence began |
| the same, while a node is added | Another cluster, in which one ledger was silent for 2,500 epochs. A new node joined a group with a long look-back, an old one joined a group that the silent node reads, and a machine died | 19,050 verdicts, all right, none missing |
| `accept-loss` gives no second verdict, and keeps what was open | The first cluster then lost both partitions, and later another machine for 300 epochs | 37,953 verdicts in all, right and distinct. The missing ones were all decided by the 51 epochs from the loss through the cut |
| the index on disk answers as the heap does | Look-backs of 400 and 450 epochs at events and at a state, in heaps of 400 MiB. Texts were empty, long, or had NUL or half a surrogate pair. A machine was killed | 2,200 of 2,200 right |
| damage is never an answer | In that run, half of each of seven scratch files was zeroed | the monitor failed its check once, and started again by itself |

In virtual time, 24 more cases lost a partition under keepers, counts, states, steps that look back and a look-back of 650 epochs. Some had local journals, and half lost the store too. None gave a second verdict or a false `broken`.
They take ten seconds each, and were not kept. `SalvagedInstancesTest` gained two quick cases: local journals, and a rule that ends or is abandoned.

## The proofs

Every place where an owner or the log gives `undecided` falls under one of the four reasons in "Why no instance gets a second verdict". That proof also needs the owner to know every version before the cut. It does, since a partition takes its cut only once it has them.
Its list of what is given up lacked two cases, which have been added. The argument about a version that somebody does not know yet holds too.

A wrong guess was that a local journal's claim would pass its rows while they were being put back. The new case looked for that, and passed with no change.

## What was not tried

Late events were only read, not run. Nor was there a run with a restore from a backup, a really full disk, or hundreds of versions in a small heap.
