# What piles up

**The problem.** Three bugs in a row (H311 to H313) were of one kind: an event cost more for something that had piled up. Each was found by a model on real processes, at a size that took minutes. We wanted the kind to show in seconds.

**The benchmark.** `PileUp` has a load of 500 verdicts for each thing that can pile up. `PileUpTest` runs it beside 100 and 1,000 of them, and fails if the work, the bytes stored or the bytes sent grow by half. `PileUpBenchmark` prints those, with processor time and heap, at any size.
It runs three nodes in virtual time, with stores in the heap. So it sees neither RocksDB's deleted rows, which `TableScannerTest` counts, nor work that nobody counts, except in its times.

Units of work, or the bytes where those are what grew. Rows and keys are ten times the size.

| what piles up | at `c0e0b436`: 100 | 1,000 | now: 500 | 5,000 |
| --- | --- | --- | --- | --- |
| gaps in a stored window | 3,137 | 6,637 | 3,137 | 3,517 |
| gaps in a search of the past | 7,392 | 39,340 | 3,992 | 3,992 |
| gaps in a sum of the past | 7,392 | 39,340 | 5,592 | **19,642** |
| gaps that no rule reads, in bytes stored | 36,474 | 109,979 | 32,738 | 34,528 |
| rows that a gap does not decide | 15,787 | 105,787 | 3,649 | 3,137 |
| rows that a restatement does not change | 29,957 | 191,957 | 4,549 | 4,037 |
| decided instances of a key | 104,289 | 1,004,289 | 5,347 | 5,089 |
| keys of a state | level | | 3,139 | 3,139 |
| versions of the rules, a tenth of the size | level | | 3,137 | 3,137 |
| late events | level | | 3,137 | 3,137 |
| epochs that a node is silent | level | | 2,952 | 2,952 |
| open steps of one instance | 98,702 | 754,204 | **not level** | |

The whole process had 11 MiB with 50 versions and 24 MiB with 500, journals included. So [each version still takes memory](bugs/h63-every-version-keeps-its-rules.md).

## A step's time

Units of work cannot foresee a slow disk, and the engine has no clock within a step. We weighed two ways.

- **Adapt the budget to the time between steps.** That needs no new interface. But the first slow step is as long as ever, and a node that is busy with other work would starve its store.
- **Have the store say how long it has waited.** `TimedStore` times each read outside the engine, and whoever reads row after row counts each 25 µs of waiting as a row. A read from memory counts nothing, and the simulator's stores report what a test tells them, so it stays deterministic.

We built the second. With reads of a millisecond, `StoreLimitsTest` now has a cheap rule on time. No real slow disk was tried. One judgement still cannot be interrupted.

## A wait of 300 s

In a run of 0.3.0, stored instances waited for 300 s at a busy node that answered another owner on time. That release gave owners that were behind only what the foremost left of a step, which at a busy node is nothing. Since `58fe646f` the last has a budget of its own, and gathers the others on its way.
That is by reading. The run was not repeated.
