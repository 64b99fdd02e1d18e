# Verdict records on irregular workloads: a dictionary of lists of rules

**Problem.** [The records](verdict-records.md) were tuned to Meridian, where they take 0.22 bytes an instance. On `grid` they took 1.3
bytes an event, which is half of the budget for all monitoring. The aim was 0.3 bytes an instance on every workload, with no more CPU.
It was nearly reached on the two random workloads. On the four businesses it cannot be, as the floor below shows.

**How it was measured.** Each workload ran in the simulator for 150 epochs, with 40 nodes, 200,000 events a second, 5,000 rules and
seed 1, and every node's declarations and decisions were captured. They were then played through both ends of the codec, with bits
counted inside the coder, from epoch 60 on. The figures are of the nodes' records alone, without segments or packets. Unless a table says
otherwise, a record is cut every second epoch. An **entry** is an event that triggers at least one rule.

## Where the bits went, and go

| bits an entry | `grid` | `orders` | `ads` | `parcels` | `random` | `random-addressed` | `meridian` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| instances an entry | 1.5 | 2.3 | 2.6 | 1.9 | 3.2 | 2.3 | 9.1 |
| its index | 1.4 | 1.1 | 0.9 | 1.8 | 0.3 | 0.4 | 2.2 |
| its rules, as type and cells | 16.2 | 16.7 | 16.4 | 17.3 | 19.5 | 18.0 | 10.5 |
| **its rules, with the dictionary** | **7.3** | **10.6** | **10.6** | **8.6** | **4.1** | **2.9** | **9.6** |
| the entropy of its rules | 6.5 | 9.4 | 9.0 | 7.7 | 3.7 | 2.7 | 8.0 |
| in which record each instance is decided | 2.4 | 3.0 | 4.3 | 2.9 | 2.9 | 2.3 | 2.5 |
| evidence | 0.5 | 0.7 | 0.6 | 0.3 | 1.2 | 0.4 | 0.2 |
| bytes an instance, before | 1.71 | 1.15 | 1.07 | 1.46 | 0.93 | 1.14 | 0.215 |
| **bytes an instance, now** | **0.97** | **0.83** | **0.79** | **0.89** | **0.33** | **0.32** | **0.202** |
| the floor | 0.65 | 0.56 | 0.48 | 0.61 | 0.15 | 0.17 | 0.14 |

Cells were the fault. With thousands of narrow rules, nearly every tenant and band of amounts is a cell, and an event paid for its
cells even when it missed all of those rules. We had also suspected evidence, wrongly: it is a few percent, mostly the random keys of events.

The **floor** is the index and the entropy of the list of rules, counted from each node's own frequencies, which errs low. It
takes the verdicts and their times for free. A log that lists every instance by itself has to be told that much, so the
budget's 0.25 bytes an instance is out of reach on the four businesses.

## Ways to send the rules

These are estimates from adaptive models over every third node, in bits an entry, given the event's type.

| | `grid` | `orders` | `ads` | `parcels` | `random` | `meridian` |
| --- | --- | --- | --- | --- | --- | --- |
| cells | 14.8 | 14.8 | 14.8 | 15.7 | 18.6 | 9.9 |
| **a dictionary of whole lists, 2,048 for each type; cells for a new list** | 6.4 | 9.0 | 9.1 | 7.6 | 3.2 | 9.1 |
| the same, with 512 | 6.9 | 9.5 | 9.6 | 8.2 | 3.9 | 9.2 |
| the same, with no bound | 6.4 | 8.9 | 8.9 | 7.5 | 3.2 | 9.0 |
| name the narrowest rule, then any that it does not imply | 6.4 | 9.6 | 9.7 | 7.6 | 3.1 | 10.5 |
| two dictionaries: the rules that test the tenant, and the others | 6.4 | 8.7 | 8.7 | 7.4 | 3.0 | 9.1 |
| a dictionary for the others, the tenant, and a bit for each of its rules that is still in doubt | 6.3 | 8.5 | 8.4 | 7.2 | 3.0 | 8.5 |

The last two are up to 8% better on this part, but assume that one field is the tenant. The plain
dictionary knows nothing about the rules, and spares the register the search for them in most entries. We built it as one
dictionary for all types, so the type costs no step of its own. It holds 4,096 lists: 2,048 cost up to 3% more bytes, and 16,384 saved under 2%.
Meridian's long tail, for which we once rejected a dictionary, does no harm when a new list can fall back on cells.

**Time.** The machine was overloaded, so each variant ran beside the old codec, and times were divided by that of `declare`, which did not change. The
register takes 7 to 30% less. The owner's encoding takes from 5% less (`grid`) to 25% more (`meridian`), for the search in the dictionary.

## What did not pay

- **Finer odds for the time of a verdict.** We told rules apart by their trigger and the events that they await, in 32 kinds, and counted
  outcomes within a record instead of keeping the last three. That saved 2 to 4% of a record, or up to 8% with very frequent records, for
  tables four times the size. Most of those bits are the real randomness of when an awaited event comes.
- **Listing a page's touched entries more readily**, below one in 64 instead of one in 256, saved up to a fifth of the time
  with very frequent records, and cost up to 7% in bytes.
- **Leaving out indexes** was not built. A verdict names its event's index, and only the node knows which of its events triggered nothing.

## How often records are cut matters as much as the codec

The captured monitor cut a record whenever a packet left for its hub, up to five times an epoch. Each record then says more exactly when
its verdicts came, and both ends go through the open entries again.

| bytes an instance | `grid` | `orders` | `ads` | `parcels` | `random` | `random-addressed` | `meridian` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as captured, before | 1.83 | 1.24 | 1.38 | 1.74 | 1.09 | 1.22 | 0.224 |
| as captured, now | 1.10 | 0.91 | 1.10 | 1.16 | 0.49 | 0.40 | 0.211 |
| every second epoch, now | 0.97 | 0.83 | 0.79 | 0.89 | 0.33 | 0.32 | 0.202 |

On `ads` the register takes twice as long for the records as captured. We tried a least time between a node's records, in the simulator, on 70 epochs of `ads`:

| least time | none | 50 ms | 100 ms | 150 ms |
| --- | --- | --- | --- | --- |
| the log's commands, in bytes an event | 1.80 | 1.54 | 1.40 | 1.31 |
| delay, p99.9 | 420 ms | 424 ms | 475 ms | 519 ms |

Holding a record until its own deadline saved nothing there. It seems that some answer is nearly always about to be late.
