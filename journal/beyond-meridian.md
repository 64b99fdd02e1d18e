# 1,200 processes on separate machines

**Problem.** Nothing had run above 400 nodes on real machines. The aim was to find what breaks first.

**The run** (`3f6b3a8`, once): 1,200 nodes, 6,000,000 events a second and 15,000 rules for three minutes, on 320 machines in four sites
40 ms apart. The figures are in [results](results.md#1200-nodes). None of 2,877 million verdicts was wrong, no leader changed, and no process
logged a warning. I had expected the hubs' links or the handshakes at the start to give way. They did not: the slowest machine was ready 73 s after it was
started, and a hub's monitor took 6% of a core. What broke was the delay.

## What broke, in order

| | what was seen | cause, from the profiles | done |
| --- | --- | --- | --- |
| 1 | For the first 23 s, nearly every driver saw late verdicts, of up to 6.4 s | Six settlement machines were 99% busy. A settler's optimising compiler took up to 120% of a core, and its monitor under 20%. Every region has a few payments at every settler, so one slow settler is seen by all | Processes rehearse on the deployment's own rules (`bded8a5`, [cold start](cold-start.md)) |
| 2 | The worst of those machines had three settlement nodes | The plan evened out rates, but a compiler takes the same whatever the rate | They are shared out by number too (`948c3d6`) |
| 3 | In its one burst the busiest region took up to 2.3 s, and so did the rules that read it | 360,000 events a second for one thread, which already took 45% of a core at a third of that | [engine speed](engine-speed.md), [one busy node](one-busy-node.md) |
| 4 | Half the samples of the log's processes were in `VerdictBlock.select` | Each subscriber had every block decoded whole, to find its own nodes' verdicts | Filters skip what they do not want (`a597697`) |
| 5 | The drivers' weighing took 12% of a core on the average machine | Four fifths of it, on a quiet one, was reading all the rules again. The common pool's threads forget their thread-locals | `948c3d6` |
| 6 | 11% of a settler's monitor went on asking whether any peer was congested | It went through all its open conversations several times in each step | Congested ones report themselves (`1b3ecd2`) |
| 7 | `./obligo status` took 7.7 s, and 2.5 s the second time, its own start included | One process asked 1,223 others, over TLS | Deputies (`39a5f93`, [growth](growth.md#the-status)) |

Only 1 and 3 made verdicts late by seconds. Between those episodes, a few verdicts, up to some hundreds at a time, took up to 680 ms. They were mostly of the rule whose capture at a settlement
node looks back at any region. Their question and their answer each pass up to two hubs, so they have the least time in hand. I did not find what used it
up. Collector pauses of 40 to 56 ms at those nodes are too few to explain them all.

A mistake of mine: I started the flight recorder in nine processes at second 140, and the drivers of 29 machines then saw delays of up to 608 ms.

## Again, after those (3f196e4)

The same plan and seed, on another 320 machines. Again no verdict was wrong and no leader changed.

| | before | after |
| --- | --- | --- |
| the start: how long verdicts were late, and by how much | 23 s; 6.4 s | 13 s; 2.3 s |
| the busiest region's burst | 2.3 s | 575 ms |
| verdicts over 500 ms | 1 in 115 | 1 in 690 |
| cores | 173 | 154 |

**What breaks first is still the start.** One settlement machine of 24 was 96% busy, a third of it with its driver, where the next was 54% busy, and the slowest verdicts were its s00's. Such a machine has two busy nodes, so
neither gets [its memory ahead](one-busy-node.md). Later, 19 of 171 seconds had a verdict of 512 to 831 ms; we did not trace those. The machines differ from run to run by more than some of these gains.

## Placement

Five nodes and a driver are too much for the slowest two-core machines ([delay-tail.md](delay-tail.md)), and the busiest region needs more than two cores.
So `bench plan` now takes `--large-machines` and `--most-nodes`. The three busiest regions were alone on four cores. Once warm, the median machine was 39% busy, and
the busiest 62%.

The simulator had given 7.7% of bytes for this size (`6540b72`), against 8.1% here. If the same holds at 4,000 nodes, the real share there is just over a tenth.
