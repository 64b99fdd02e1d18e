# Dividing the heap

Three things were left of "no process dies". Each room had been sized alone, other nodes' obligations had none, and an instance whose past could not fit waited unnamed.

## Shares that add up

The rooms came to about 170% of the heap. With its states case on the node that also holds spilled instances and a hot key, `SmallHeapTest` killed a process of 128 MiB in one run of four.
A new case, which fills states and open instances together, killed it at the first try.

| option | why not |
| --- | --- |
| watch the collector, and refuse when the heap is nearly full | the refusal cannot name a cause, and the simulator cannot repeat it |
| fixed shares | tried. States fell from a quarter to a tenth, and `AbsenceTest` had a ledger refused, because keys that come and go leave only at a checkpoint |
| states borrow all that open instances leave, up to a quarter | tried. The owner then had no room for the 98 epochs that it takes to see that a ledger is silent, and stood still |
| **states have 15%, and borrow up to 5% more** | chosen. Open instances alone still get a quarter |

With the shares in place the hot key still killed that process: the chunks of the journal that a settler keeps were bounded in events, and not by their share.
Our first share for spilled instances, 3%, held 736,500 of the test's 800,000. It is 4%, and they borrow from open instances.
With 26% of a hub's heap for them, where there had been a third, a canary of the simulator's silent ledger stopped. We first blamed the node's share. The hub's is now 34%.

These are the peaks of any one monitor, in MiB, by the monitors' own estimates in the simulator. The last row is where the smallest default heap, 3 GiB, begins to refuse or to read the journal.

| workload | open instances | states | histories | obligations at a node | at a hub |
| --- | --- | --- | --- | --- | --- |
| `orders`, 400 nodes, its first 41 epochs | 64 | 13 | 56 | 44 | 102 |
| `orders`, 100 nodes, 80 epochs | 17 | 5 | 41 | 19 | 28 |
| `random-addressed`, 100 nodes, 80 epochs | 26 | 0 | 88 | 40 | 6 |
| limit | 768 | 461 to 614 | 307 | 207 | 253 |

The runs are shorter than the longest deadlines of `random-addressed`, whose histories and obligations were still growing. The other workloads were not measured.

## Other nodes' obligations

| option | why not |
| --- | --- |
| defer the obligations that do not fit | a deferred one takes as much room |
| stop reading that peer's messages | its answers and its other rules' obligations are in the same messages |
| a fixed credit for each owner | load is skewed, so a 400th of a settler's room would stop ordinary owners |
| **tell the heaviest owners to refuse events** | chosen. It costs nothing until a room fills, and nothing that is saved waits unless the refusal comes too late |

At first a quiet owner was refused too, for a moment: once the heavy flows through its hub had ended, its two obligations were the average. An owner with fewer than 32 is now never told.

## A past that cannot fit

Letting the part travel as a subformula does not help by itself, since the settler's evaluator gathers the same matches. Slices need an owner that can test and drop matches before a watermark covers them.
Neither is built. The settler now answers `TOO_LARGE`, so that the owner names the rule as costly and can end its instances when it is withdrawn.

## What the fault check then found

Cutting the share for requests from an eighth to a tenth also cut what one request may take, from 32 to 25 MiB in a heap of 768. The check's `huge-texts` sends single events of 8 MB,
which were then refused for good. One request may now take five twelfths of the share instead of a third, which is 32 MiB again.
