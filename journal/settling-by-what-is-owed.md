# Settling by what is owed

The sorted runs and the bounds below have since been [replaced](a-settler-that-pays-by-the-match.md).

**The problem.** In the asynchronous prototype a job read the settlers' journals for its whole range, and again while any window stayed open. One restart of a median node
made the cluster read 35 to 156 million events, for a trace of 18 million. That was the first risk of the new core.

**The choice.** A node keeps its recent epochs in sorted runs by key (`KeyIndex`), within 64 MiB. A late batch looks its keys up there, and then waits for new epochs with all the
others, so nothing is asked twice. Only a batch that is older than the index starts a `Scan`, which serves all such batches, and fills the index if that has room.
Lookups, scans, the present and hubs all match in `Findings.search`.

Two options were rejected unbuilt. To fill the index backwards after a restart would take a read for each empty epoch, since a journal says where an empty stretch ends but not where
it begins. To let waiting obligations look up each new run would need no table of watches, but costs obligations times epochs.

## What a fault costs

Single runs of `simulate --core new --cores Infinity --folder`, with 40 nodes, 4 hubs, 100,000 events a second and 20 s, so 2 million events. The fault begins at second 6. A restart
takes 3 s and the pause 10 s. Each figure is the excess over a run with no fault, which reads 4.1 and 4.2 million events and sends 46 and 105 MB. Every verdict was right.
The prototype ran at full size, with 18 million events, so only the shares compare.

| | events read | as a share of the trace | the prototype's share | MB | worst second's bytes | on time after |
| --- | --- | --- | --- | --- | --- | --- |
| `orders`, a median node restarts | 32,000 | 1.6% | 190% | 0.1 | 1.1 times | 0.5 s |
| `orders`, a hub restarts | 0 | 0 | 530% | 0.7 | 1.2 | 0.3 s |
| `orders`, the busiest node pauses | 182,000 | 9% | 370% | 0.1 | 1.1 | 0.5 s |
| `ads`, a median node restarts | 40,000 | 1.9% | 870% | 1.3 | 1.0 | 0.5 s |
| `ads`, a hub restarts | 0 | 0 | 940% | 13.5 | **3.1** | 0.4 s |
| `ads`, the busiest node pauses | 2,181,000 | 104% | 1,140% | 6.9 | 1.3 | 0.5 s |

Core-seconds could not be told from the noise of a shared machine: `orders` took 35 to 43, and 39 with no fault; `ads` took 51 to 56, and 37 and 52 in two runs with none.

In the last row owners read 1.66 million of the events, and settlers 0.52 million. The index then counted an event's room once for each index that filed it. It no longer does, but the row was not measured again.

## The loops and their floor

`SettlerBenchmark 5000`: nanoseconds, as the range of the medians of three runs, with the versions side by side. The floor is an estimate, at 20 ns for a cache miss that overlaps
with others, 4 for a line in order and 4 for a step of the hash. A miss that waits alone takes over 250.

| | at first | chains walked side by side | and lookups read ahead | floor |
| --- | --- | --- | --- | --- |
| an event is digested and sorted | 56 to 65 | 54 to 62 | 53 to 63 | 30 |
| and merged into the index | 148 to 164 | 131 to 151 | 140 to 169 | 60 |
| and meets an obligation that waited | 907 to 934 | 556 to 606 | 479 to 524 | 200 |
| a late obligation, by the index | 319 to 400 | 367 to 413 | 216 to 247 | 100 |
| a late obligation and an event, by a scan | 936 to 972 | 469 to 615 | 419 to 447 | 170 |

So the loops are at 2 to 2.5 times their floor. Reading ahead should not have touched the third row or the last, and why it did is not known. Keeping no report for a match
that has none gained nothing, and was taken out. Not tried: merging four runs at once, which would halve the moves.

## What the tests found

- A checkpoint that was taken before the settler knew its rules let the journal go from under states that had not been replayed. They became unknown. `Settler.checkpoint` now refuses.
- A close that was joined to the gap before it hid from the hub how far its node had come.
- A state's feed that began before the kept history could stay unknown, and give a wrong `undecided`. The simulator found that, and `CoverageInvariantTest` had not.
- A scan read on to the end of its step, after its last window.

Fourteen guards of settlers and hubs were taken out in turn, and tests failed for thirteen. The other, the replay of states before a checkpoint, now has a test of its own.

## What is not bounded

States and their changes since the last checkpoint are in the heap, and a checkpoint or a state's first feed visits all keys in one step. One epoch is filed in one step,
however large. Obligations that wait and their matches [are bounded now](short-keys-in-the-new-core.md#bounds). A state's obligation is looked at in every epoch of its window. Parts of rules are not settled.
