# Costly obligations, and why no part of a rule travels whole

## A rule that is costly at a settler

A batch holds the obligations of all rules, and has one coverage. With 1,000 requests an epoch that each compare their own number with 400 events of one key, the settler fell behind for every rule.

| design | outcome |
| --- | --- |
| the owner asks every filter with arguments in batches apart | not built. It doubles the batches, and an innocent filter is still late with the costly one |
| the least and greatest value of a field for each key and epoch | not built. It serves `<` and `>`, and no general condition |
| coverage for each row | not built. Every stage would pay for it on every workload |
| **the settler declines a row, and its instances ask again in a patient batch** | built. A decline is an ordinary match with a special value, so sessions and hubs carry it unchanged |

[Keys and settlers](mechanisms/new-core-keys-and-heaps.md#costly-obligations) has the allowance. The live path knows nothing of patience: it hands a declined instance to catch-up, which is declined once more and then asks patiently.
We first held a rule's new instances back once 16,384 were late. The bound on an owner's heap does that too, so it went.

Declining was at first the default, and 19 of 300 seeds gave wrong verdicts: rules of `on epoch` and the durable path took the special value for a count. A batch must now ask for it.

What is left: one obligation's search of one epoch cannot be interrupted. Patient batches take turns one by one, so of two costly rules the one with more batches gets more time.
The searches of the durable path and of rules without a trigger are never declined.

## Parts that travel whole

The planner could cut out a part of a rule that one node decides, but no settler judged one. We measured what it could gain, and deleted it. The commit "Delete parts of rules that travel whole" takes the code out.

Three nodes have 100 events an epoch each, nine in ten with one key, for 500 epochs. These are bytes an event in single runs of `simulate --cores Infinity`, as **old core / new core**, before the settler was rewritten.

| rule | in all | between the two nodes | nodes to the hub | the old core sent parts |
| --- | --- | --- | --- | --- |
| `count[-30,0]` at a node | 1.06 / 2.17 | 0.32 / 0.41 | 0.34 / 0.83 | no |
| `count[0,30]` at a node | 1.16 / 2.21 | 0.41 / 0.45 | 0.34 / 0.83 | for the hot key |
| `count[-30,0]` at a group | 3.38 / 4.71 | | 1.95 / 2.76 | no |
| `always[0,250] (seen implies eventually[0,5] done)` | 1.44 / 3.17 | 0.44 / 1.36 | 0.53 / 0.82 | no |

So the old core's lead does not come from parts. Most of it is packets to the hub, and the rest is that it asks a hot key once for many epochs.
Its own [measurements](travelling-subformulas.md) show no gain from parts on the six workloads, and twice the bytes when every part travels.
A hot key's events do not travel one by one without them either: a count, a sum, a least or a greatest value is one row for each epoch that has a match.

## What a hot key costs now

The same runs, after each change in turn. The group's fall in the third row came with other work on hubs.

| bytes an event | `count[-30,0]` | `count[0,30]` | at a group | nested |
| --- | --- | --- | --- | --- |
| with watermarks, and one record a turn | 1.84 | 1.90 | 4.36 | 2.63 |
| a node's record with no verdict waits half a second ([taken back](the-gate.md#a-saving-that-was-taken-back)) | 1.72 | 1.78 | 4.24 | 2.47 |
| a run of batches with the same news is one `Echo` | 1.72 | 1.70 | 3.44 | 2.19 |
| ended epochs are told lazily if every rule has a triggering event | 1.14 | 1.11 | 3.05 | 1.67 |
| the old core | 1.06 | 1.16 | 3.38 | 1.44 |

A look-back is still answered in full for each epoch's instances, so it costs its window in counts. We suppose that the rest of the nested rule's excess is its instances going to catch-up to be folded, and asking their past again.
An owner that kept one obligation for a hot key across epochs would end both.
