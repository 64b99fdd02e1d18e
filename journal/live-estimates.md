# Shares and delay on a running cluster

The console must show both, and must not raise either. But a share needs the bytes of a collector that does not exist, and a delay begins at
the epoch in which an instance became decidable, which only the benchmark's oracle works out.

All runs here are `meridian`, with replicated journals, on a 32-core machine that other work kept at a load of 15 to 110.

## Delay

| option | verdict |
| --- | --- |
| a verdict's age since its instance's epoch | not built: it is mostly the rule's window. A deadline of an hour would read as an hour late |
| owners put the decidable epoch in each record | not built: it spends monitoring bytes, and leaves out the lateness of the answers themselves |
| time only the verdicts whose formula fixes the decidable epoch | kept. The log's leader does it while it counts verdicts, and nothing is sent |

`DecidabilityTest` holds that analysis against the oracle on 300 random cases. With 5 nodes at 10,000 events a second, the console showed a p99
of 331 ms and a most of 346, in a run where the benchmark's worst delay for each second was 338 to 362.

I expected the median to be as good, and it was not. With 8 nodes at 20,000 a second, the estimate's median was 56 to 96 ms in 8 of 12 samples,
and the benchmark's was 159 for the run. Rules about a node's own past can always be timed, and wait for nobody, while a met response can never be.
Commit 3af6112 showed the median; it is gone.

## Shares

Ledgers that use the binary form never send their payloads, so no node can weigh central forwarding, and the byte share is not shown. The lean
collector needs only declared fields. Weighing every batch would put zstd on the path of ingest, so ingest only keeps hold of its newest batch, and whoever
asks weighs that.

| run | lean share, estimated | measured |
| --- | --- | --- |
| 5 nodes, one sample of 3 s | 17.5% | 17.1% |
| 8 nodes, 45 s | 18.3% | 18.5% |
| 8 nodes, 45 s, again | 17.8% | 17.9% |

## What watching costs

Whole runs with and without a browser told me nothing: the two without had a steady p99 of 339 and 773 ms, and the two with had 569 and 945,
as the machine's other work came and went. So within one run (8 nodes, 20,000 a second, 1,000 rules) a script made the console's requests in ten spells
of 9 s, and made none in ten others. Medians:

| | monitoring, kB/s | copies, kB/s | messages/s | worst delay in a second, ms |
| --- | --- | --- | --- | --- |
| not watched | 89.9 | 1,093 | 804 | 377 |
| watched | 84.7 | 1,063 | 766 | 392 |

Traffic cannot really fall by being watched, so the noise is about 5%, and the cost is not seen above it. A look does make each leader confirm its lead with
its followers. This has not been measured at full size, where following the log makes each hub read its verdicts once more for each open tab.

## The page at full size

With made-up answers (400 nodes, 399 arrows, 5,000 rules, a burst of 50,000 broken verdicts), headless Chromium's main thread was busy for 0.31 s of 12
once loaded, its longest task while loading took 146 ms, and a keystroke in the search of rules took 19 to 47 ms. It draws at most 100 rules and 100 verdicts,
so it needed no framework and no canvas.
