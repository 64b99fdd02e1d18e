# U2: five full-size runs ended with verdicts owed

**Still open.** Five full-size runs at `9527d58` ended with verdicts still owed. Their likely causes are fixed, and six overloaded runs of 12 nodes ended complete. So did [seven full-size runs of Meridian](../the-new-core-at-full-size.md), one of them through a power cut, but the workloads that showed it have not been run again. No test shows it.

Found by the review of `79f4c43`.

**Settled as far as one machine can.** Those runs, at `9527d58`, were stopped while nodes were still catching up. The two after a pause fit H8, `orders` fits H19, and the run of `ads` that was two verdicts short fits W3.
All three are fixed, but nothing proves that they were the causes. No test shows it, because it has never been reproduced on one machine.

**What was run.** Each irregular workload ran once at `5383b3e`, with a fresh seed: 12 nodes, 300 rules, and 30,000 events a second for 450 epochs. That was 15 real processes with replicated journals and heaps of 512 MiB,
on four cores, which is more than they can carry. The busiest node's leader was paused for 10 s, and then a hub's. After about 38 s every process was killed and started again, and the ledgers sent the rest.
One subscriber followed throughout, and its verdicts were compared with those of an evaluator that shares no code with Obligo.

| workload | seed | events | instances | at the kill, the slowest monitor was behind by | from the restart to the last `met` or `broken` | verdicts that came at the close |
| --- | --- | --- | --- | --- | --- | --- |
| `orders` | 24933 | 1,362,781 | 1,707,195 | 274 epochs | 47 s | 10,962 |
| `ads` | 3660 | 1,334,921 | 1,471,019 | 346 | 73 s | 18,863 |
| `grid` | 20123 | 1,321,838 | 999,949 | 179 | 34 s | 8,016 |
| `parcels` | 12174 | 1,360,890 | 1,332,547 | 324 | 58 s | 14,328 |
| `random` | 26808 | 1,416,558 | 1,535,645 | 350 | 71 s | 12,576 |
| `random-addressed` | 6421 | 1,311,427 | 1,327,749 | 300 | 37 s | 20,360 |

In each, every `met` and `broken` that the saved events prove came before any node was closed. After the close no verdict was wrong, missing, repeated or without an instance. No process ended by itself or logged an error.
Of the verdicts that came at the close, at most ten in a run were over 130 epochs old, and their rules have no deadline. The 7,650 `undecided` that came earlier in `grid` are those of its gaps.

At `14f708a`, `ads` with seed 22098 and local journals held in the same way: 1,528,654 instances, and the last `met` or `broken` 53 s after the restart.

The first comparison of `orders` failed, through a mistake of the driver: its closing batches sealed one more epoch, which the evaluator had not been given. With those batches, the same record agrees.
