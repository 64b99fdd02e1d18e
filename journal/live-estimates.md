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

Ledgers that use the binary form never send their payloads, so at first the byte share was not shown. The lean
collector needs only declared fields. Weighing every batch would put zstd on the path of ingest, so ingest only keeps hold of its newest batch, and whoever
asks weighs that.

| run | lean share, estimated | measured |
| --- | --- | --- |
| 5 nodes, one sample of 3 s | 17.5% | 17.1% |
| 8 nodes, 45 s | 18.3% | 18.5% |
| 8 nodes, 45 s, again | 17.8% | 17.9% |

### The byte share

| option | verdict |
| --- | --- |
| a setting for the payload's size | not built: the console would show the operator's guess as if it were measured |
| a new request, by which binary ledgers send samples | not needed. Sending a saved batch again is harmless, so one in JSON is a sample already |
| weigh the newest request in JSON, at most every 10 s, and say "at most" where there has been none | kept |

Each node of a benchmark was sent one batch again in JSON, and the overview was read every 3 s for about 40 s. These are all the runs that ended; one more
lost its cluster before the last look. The machine had three to fifteen times more work than cores, and at times stalled for seconds.

| nodes | central bytes an event, estimated / exact | byte share, estimated / exact | looks averaged |
| --- | --- | --- | --- |
| 8 | 49.4 / 49.8 | 5.41 / 5.97% | alike, and missing the last seconds |
| 16 | 50.7 / 50.3 | 8.41 / 12.84% | the same |
| 8 | 49.1 / 49.8 | 6.22 / 8.64% | by their length |
| 16 | 49.9 / 50.3 | 6.44 / 6.39% | by their length |
| 8, local journals | 50.0 / 49.8 | 11.12 / 10.96% | by their length |
| 8, with no JSON | 23.6 / 49.8 | at most 11.25 / 5.34% | alike |

What is estimated, the central bytes, was within 1.5% each time. Yet in three runs the share came out 9 to 35% too low, and the lean share by as much, so the
difference is in the monitoring bytes, which both sides count. **We did not find why.** A look leaves out a process that does not answer in time, which is when
resending costs most; and a benchmark that is stalled may read its counters after the closing has begun. In a calm run of 12 nodes, the one in the
console's picture, the chart and the benchmark both stood at 5%. Prometheus's figure is from counters, and loses nothing to a missed scrape.

## What watching costs

Whole runs with and without a browser told me nothing: the two without had a steady p99 of 339 and 773 ms, and the two with had 569 and 945,
as the machine's other work came and went. So within one run (8 nodes, 20,000 a second, 1,000 rules) a script made the console's requests in ten spells
of 9 s, and made none in ten others. Medians:

| | monitoring, kB/s | copies, kB/s | messages/s | worst delay in a second, ms |
| --- | --- | --- | --- | --- |
| not watched | 89.9 | 1,093 | 804 | 377 |
| watched | 84.7 | 1,063 | 766 | 392 |

Traffic cannot really fall by being watched, so the noise is about 5%, and the cost is not seen above it. A look then made each leader confirm its lead with
its followers, which [has since been mended](cost-of-watching.md). This has not been measured at full size, where following the log makes each hub read its verdicts once more for each open tab.

## The page at full size

With made-up answers (400 nodes, 399 arrows, 5,000 rules, a burst of 50,000 broken verdicts), headless Chromium's main thread was busy for 0.31 s of 12
once loaded, its longest task while loading took 146 ms, and a keystroke in the search of rules took 19 to 47 ms. It draws at most 100 rules and 100 verdicts,
so it needed no framework and no canvas.
