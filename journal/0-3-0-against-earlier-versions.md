# 0.3.0 against earlier versions, and against Flink

**The question.** What has 0.3.0 gained and lost, with default settings, against the first version (`a1461b4a`), the last release (`2ac8620d`) and a central Flink job?

**The answer.** It halves the total traffic of both earlier versions, and gives Meridian's verdicts sooner. It uses no fewer cores than either. Against the first version it sends two thirds more messages, holds about three times the memory,
and takes three times as long to start. Like the last release, it cannot keep up with `orders` on one machine. Flink, with one rule, still wins on all but bytes. No verdict was wrong in any of the 30 runs.

These are the medians of three runs on Meridian. The two columns for 0.3.0 are of the same commit, `596d8bdc`, each from the machine that ran its neighbours.

| | Flink, 1 rule | first version | 0.3.0 | last release | 0.3.0 |
| --- | --- | --- | --- | --- | --- |
| cores | 0.27 | 8.09 | 8.15 | 8.01 | 7.93 |
| median delay, ms | 5 | 159 | 105 | 118 | 102 |
| p99, ms | 14 | 321 | 242 | 268 | 230 |
| worst, ms | 26 | 454 | 422 | 409 | 423 |
| monitoring bytes an event | 49.34 | 3.30 | 2.97 | 2.77 | 2.96 |
| byte share | 99.8% | 6.67% | 6.00% | 5.60% | 5.99% |
| total share | 99.8% | 111.6% | 56.8% | 111.7% | 56.8% |
| message share | 0.20% | 1.50% | 2.49% | 2.44% | 2.46% |
| memory of all processes, GiB | 0.5 | 13.5 | 40.0 | 40.1 | 40.0 |
| start-up, s | under 20 | 21 | 73 | 67 | 65 |

`596d8bdc` lacks one later change to the program, `2b1f6198`, which [gives virtual threads more carriers](bugs/two-carriers-waited-to-load-a-class.md). That is in none of the tables.

## How

```sh
./obligo bench --nodes 40 --rate 200000 --rules 5000 --seconds 60 --seed SEED --report report.json
baselines/flink/compare --nodes 40 --rate 200000 --rules 5000 --seconds 60 --seed SEED --flink-only --lead 20
./obligo bench --folder ORDERS --report report.json
```

Each table below is of one fresh virtual machine, with 32 AMD EPYC cores and 128 GiB, that ran nothing else. It lists all the runs in the order that they ran, with seeds not used before. Each commit ran under its own benchmark harness.

- **Delay** is p50 / p99 / worst, after the 40 epochs of warm-up. **Late** counts those over 500 ms. **Cold** is the worst delay with the warm-up.
- **Shares** are the [byte, total and message shares](../docs/benchmarks.md#the-report).
- **MiB** is the peak resident memory of the median process, of the largest, and the sum of all peaks.
- **Start** runs from the command until epoch 0, which begins 2 s after the cluster and the driver are ready. A build's first start also makes a cache.
- **CPU** is the time of the monitor's processes, with their start. **Waited** is how long the machine's cores waited for the host, which has other tenants.

## Against the first version and Flink

Obligo gave 33 million verdicts in each run, and Flink 3.2 million, on the same events. Flink checks one rule, and has [no journal, verdict log or TLS](../baselines/flink/README.md#what-is-not-equal). Its late verdicts are 0, since its worst took 31 ms.
It ran straight after the first version, so the two have one figure for the wait.

| program | seed | cores | delay, ms | late | cold, ms | bytes an event | shares, % | MiB | start, s | CPU, s | waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a1461b4a` | 164271 | 8.62 | 163 / 302 / 429 | 0 | 2,005 | 3.26 | 6.59 / 111.5 / 1.50 | 249 / 1,367 / 16,809 | 24 | 1,120 | 57 |
| Flink | 164271 | 0.27 | 5 / 14 / 23 | 0 | | 49.34 | 99.8 / 99.8 / 0.20 | 506 | | | |
| `596d8bdc` | 164271 | 8.15 | 105 / 242 / 421 | 0 | 421 | 2.95 | 5.97 / 56.7 / 2.49 | 511 / 4,492 / 40,953 | 76 | 2,453 | 138 |
| `a1461b4a` | 164272 | 8.04 | 159 / 335 / 454 | 0 | 1,280 | 3.30 | 6.68 / 111.6 / 1.51 | 234 / 753 / 12,771 | 19 | 959 | 48 |
| Flink | 164272 | 0.30 | 5 / 15 / 27 | 0 | | 49.35 | 99.8 / 99.8 / 0.20 | 487 | | | |
| `596d8bdc` | 164272 | 8.24 | 106 / 251 / 423 | 0 | 439 | 2.98 | 6.03 / 56.8 / 2.51 | 511 / 4,504 / 40,941 | 73 | 2,380 | 91 |
| `a1461b4a` | 164273 | 8.09 | 159 / 321 / 460 | 0 | 2,593 | 3.30 | 6.67 / 111.7 / 1.49 | 233 / 1,116 / 13,815 | 21 | 1,007 | 22 |
| Flink | 164273 | 0.26 | 5 / 14 / 26 | 0 | | 49.34 | 99.8 / 99.8 / 0.20 | 489 | | | |
| `596d8bdc` | 164273 | 7.76 | 101 / 237 / 422 | 0 | 445 | 2.97 | 6.00 / 56.8 / 2.47 | 509 / 4,503 / 40,895 | 65 | 2,165 | 35 |

- **0.3.0 is on time from epoch 0.** The first version is up to 2.6 s late at first, and up to 0.9 s of that is its driver's own lag.
- **The memory is largely reserved, not filled by the load.** On so large a machine, the three log processes take heaps of 4,000 MiB at the start, and the three busy nodes 2,400. We did not measure how little would do.
- **With its start, a run of a minute costs over twice the processor time.**

An earlier round had `019ed263`, from before the last fixes to storage and sources. Its host was much busier in three runs.

| program | seed | cores | delay, ms | late | cold, ms | bytes an event | shares, % | MiB | start, s | CPU, s | waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a1461b4a` | 731841 | 12.52 | 285 / 1,711 / 2,765 | 8,896,374 | 4,399 | 3.71 | 7.51 / 113.7 / 1.76 | 258 / 1,634 / 17,917 | 26 | 1,403 | 715 |
| Flink | 731841 | 0.29 | 5 / 14 / 31 | 0 | | 49.34 | 99.8 / 99.8 / 0.20 | 510 | | | |
| `019ed263` | 731841 | 8.09 | 103 / 227 / 423 | 0 | 429 | 2.94 | 5.94 / 56.6 / 2.45 | 517 / 4,525 / 41,312 | 95 | 2,873 | 227 |
| `a1461b4a` | 731842 | 8.44 | 161 / 336 / 589 | 478 | 1,948 | 3.27 | 6.62 / 111.6 / 1.50 | 234 / 875 / 12,867 | 26 | 1,016 | 7 |
| Flink | 731842 | 0.31 | 5 / 17 / 28 | 0 | | 49.34 | 99.8 / 99.8 / 0.20 | 498 | | | |
| `019ed263` | 731842 | 8.37 | 107 / 245 / 416 | 0 | 416 | 2.96 | 5.98 / 56.7 / 2.47 | 515 / 4,496 / 41,125 | 73 | 2,474 | 50 |
| `a1461b4a` | 731843 | 8.74 | 162 / 303 / 444 | 0 | 1,978 | 3.26 | 6.59 / 111.5 / 1.49 | 234 / 885 / 13,036 | 21 | 1,042 | 14 |
| Flink | 731843 | 0.30 | 5 / 14 / 31 | 0 | | 49.35 | 99.8 / 99.8 / 0.20 | 494 | | | |
| `019ed263` | 731843 | 10.05 | 135 / 271 / 478 | 0 | 709 | 2.97 | 6.01 / 56.8 / 2.52 | 511 / 4,495 / 40,947 | 76 | 2,577 | 228 |

## Against the last release, on Meridian

| program | seed | cores | delay, ms | late | cold, ms | bytes an event | shares, % | MiB | start, s | CPU, s | waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `2ac8620d` | 953061 | 8.19 | 118 / 293 / 998 | 47,210 | 998 | 2.94 | 5.95 / 112.1 / 2.47 | 513 / 4,529 / 41,123 | 87 | 2,898 | 68 |
| `596d8bdc` | 953061 | 8.18 | 105 / 230 / 426 | 0 | 429 | 2.96 | 5.99 / 56.8 / 2.47 | 511 / 4,503 / 41,005 | 71 | 2,375 | 41 |
| `2ac8620d` | 953062 | 7.77 | 117 / 268 / 409 | 0 | 409 | 2.76 | 5.59 / 111.7 / 2.44 | 507 / 4,508 / 40,874 | 62 | 2,195 | 6 |
| `596d8bdc` | 953062 | 7.55 | 100 / 223 / 403 | 0 | 403 | 2.96 | 5.99 / 56.8 / 2.46 | 508 / 4,497 / 40,840 | 61 | 2,087 | 1 |
| `2ac8620d` | 953063 | 8.01 | 118 / 267 / 377 | 0 | 421 | 2.77 | 5.60 / 111.7 / 2.43 | 512 / 4,502 / 41,057 | 67 | 2,357 | 31 |
| `596d8bdc` | 953063 | 7.93 | 102 / 232 / 423 | 0 | 423 | 2.96 | 5.98 / 56.7 / 2.45 | 513 / 4,493 / 41,047 | 65 | 2,227 | 4 |

- **The median delay and p99 are about 14% lower.** The worst delay is no better.
- **The cores are the same.** The monitors' threads fell from 2.37 to 1.82, but storage rose from 3.58 to 3.95, and other threads from 0.24 to 0.39. Storage is now half of all.
- **Monitoring bytes are 7% higher** than in the release's two runs that were on time. We did not find out why.

## Against the last release, on `orders`

This [irregular workload](irregular-workloads-on-machines.md) had 60 nodes, 400,000 events a second, 5,000 rules and 240 epochs. **Both versions fill the machine, and are late throughout.** All verdicts were checked by the oracle's checksum: 16.9, 14.4 and 14.4 million.
The delays are of a sample of 110,000 to 129,000, which were all late but for 5 and 39 in the release's last two runs.

| program | seed | cores | delay, s | bytes an event: steady / whole run | shares, % | MiB | start, s | CPU, s | waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `2ac8620d` | 842951 | 27.4 | 21.2 / 55.4 / 66.0 | 7.8 / 17.9 | 13.4 / 140.6 / 1.87 | 428 / 1,379 / 30,691 | 42 | 1,989 | 63 |
| `596d8bdc` | 842951 | 29.5 | 11.8 / 29.2 / 36.2 | 11.2 / 15.5 | 19.4 / 62.0 / 2.56 | 427 / 1,647 / 32,124 | 42 | 1,698 | 15 |
| `2ac8620d` | 842952 | 28.0 | 15.2 / 29.5 / 31.4 | 6.7 / 13.4 | 11.6 / 138.5 / 1.81 | 390 / 1,094 / 27,042 | 41 | 1,670 | 19 |
| `596d8bdc` | 842952 | 29.3 | 13.8 / 27.7 / 32.6 | 10.7 / 14.8 | 18.6 / 59.6 / 2.43 | 408 / 1,475 / 30,569 | 44 | 1,731 | 35 |
| `2ac8620d` | 842953 | 27.1 | 15.1 / 27.7 / 29.5 | 7.1 / 14.2 | 12.2 / 139.7 / 2.16 | 383 / 1,108 / 26,482 | 39 | 1,619 | 14 |
| `596d8bdc` | 842953 | 29.6 | 12.3 / 27.4 / 31.9 | 10.0 / 14.3 | 17.2 / 58.0 / 2.57 | 407 / 1,260 / 29,596 | 40 | 1,654 | 28 |

- **No processor time was saved.** The cores show what each could get, and the gauge overstates them in a run that is far behind: it gave 43 to 51 of 32 for the first second. The host's own count, which includes the driver and the oracle,
  was 2,536, 2,106 and 2,047 s for the release, and 2,199, 2,188 and 2,078 s for 0.3.0.
- **The steady bytes look half as many again, but the release mostly sends its own later.** Over the whole run the medians are 14.2 and 14.8. That answers the question left in [A leaner monitor](a-leaner-monitor.md#the-whole-cluster-against-the-release).
  The whole run's total share fell from 157% to 76%. Its byte share is about 25% for both.
- **Acknowledgements are slower under this overload.** Their p99 was 9.7, 11.2 and 11.0 s, against the release's 7.9, 1.7 and 1.6. We did not find out why.

## The Flink comparison's commands

The harness gives Obligo 30 s to start, and at this size it now takes 61 to 95. So the commands in [its README](../baselines/flink/README.md) now have `--lead 120`.
Each then ran once, for 10 s instead of 60, on a program that has `2b1f6198`. Obligo was ready after 92 and 52 s, and no verdict was wrong. With the same one rule and local journals, Obligo sent 1.68 bytes an event on 4.3 cores, with a median delay of 185 ms.
Flink, sent lean events, took 13.16 bytes, 0.30 cores and 6 ms.
