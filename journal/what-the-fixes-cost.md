# What the fixes since 79f4c43 cost

Each bug's own entry says what its fix cost in availability and format. This one is about speed with no fault.

`79f4c43` and `97b008b` ran in turn, three times each, on one otherwise idle machine of 32 cores. Each cell is the median, with the range.
Meridian was `./obligo bench --nodes 12 --rate 100000 --rules 1000 --seconds 20`. `orders` had 12 nodes, 30,000 events a second, 500 rules and 240 epochs, with seed 4417.

| | | `79f4c43` | `97b008b` |
| --- | --- | --- | --- |
| Meridian | cores | 3.08 (2.58 to 3.19) | 2.89 (2.74 to 2.99) |
| | bytes an event | 2.15 (2.14 to 2.16) | 2.15 (2.14 to 2.16) |
| | delay p99.9, ms | 324 (321 to 325) | 323 (323 to 324) |
| `orders` | cores | 4.04 (4.02 to 4.40) | 4.34 (4.07 to 4.48) |
| | bytes an event | 6.11 (6.10 to 6.11) | 6.14 (6.07 to 6.15) |
| | delay p99.9, ms | 352 (351 to 357) | 355 (353 to 358) |

No verdict was wrong, and none of the steady ones was late. `orders` may take 7% more processor time, but the ranges overlap. These loads are light, so they say nothing about a node whose thread is nearly full.

## After the later fixes

The same runs, of `79f4c43` and `3558e33`:

| | | `79f4c43` | `3558e33` |
| --- | --- | --- | --- |
| Meridian | cores | 3.00 (2.68 to 3.35) | 3.64 (3.54 to 4.04) |
| | share of bytes | 4.38% | 4.39% |
| | share of messages | 1.34% | 1.51% |
| `orders` | cores | 4.47 (4.29 to 4.69) | 5.01 (4.92 to 5.06) |
| | share of bytes | 10.6% | 10.7% |
| | share of messages | 4.3% | 5.0% |

So the fixes now cost about 21% more processor time on Meridian and 12% on `orders`, with ranges that do not overlap, and busy nodes send 13 to 17% more packets. No verdict was wrong or late.
Which fix costs what was not measured. The extra commit of U10 and the credit of H6 each add work to a healthy cluster.

## With the horizon and the digests

The same runs, of `79f4c43` and `891fd07`:

| | | `79f4c43` | `891fd07` |
| --- | --- | --- | --- |
| Meridian | cores | 2.76 (2.76 to 3.03) | 4.43 (3.51 to 4.48) |
| | share of bytes | 4.42% | 4.50% |
| | share of messages | 1.34% | 1.72% |
| | delay p99.9, ms | 326 (324 to 333) | 325 (320 to 336) |
| `orders` | cores | 4.54 (4.29 to 4.61) | 5.51 (5.32 to 5.96) |
| | share of bytes | 10.6% | 11.0% |
| | share of messages | 4.3% | 5.6% |
| | delay p99.9, ms | 370 (370 to 398) | 395 (390 to 457) |
| | longest delay, ms | 494 (443 to 505) | 507 (502 to 557) |

All the fixes together now cost about 60% more processor time on Meridian and 21% on `orders`, and about 30% more packets. The figure for Meridian is uncertain: its range is wide, and the virtual machine waited longer for its host in the runs of `891fd07`.
The busiest process of the log takes some 60 to 75% more. A hub now proposes records sooner and renews the horizon, but which fix costs what was not measured. No verdict was wrong.

## With the fixes of what testers found

The same runs, of `79f4c43` and `e707de5`:

| | | `79f4c43` | `e707de5` |
| --- | --- | --- | --- |
| Meridian | cores | 2.73 (2.66 to 3.20) | 4.82 (4.06 to 7.72) |
| | share of bytes | 4.41% | 4.59% |
| | share of messages | 1.34% | 1.73% |
| | delay p99.9, ms | 326 (323 to 330) | 323 (323 to 326) |
| `orders` | cores | 4.34 (4.16 to 4.43) | 5.15 (5.05 to 5.38) |
| | share of bytes | 10.5% | 11.2% |
| | share of messages | 4.3% | 5.7% |
| | delay p99.9, ms | 363 (361 to 364) | 389 (386 to 416) |
| | longest delay, ms | 439 (414 to 484) | 530 (498 to 548) |

That is about 75% more processor time on Meridian and 19% on `orders`. Meridian's range is again wide, and its run with 7.72 cores is unexplained. Two of the three runs of `orders` had a verdict over 500 ms before the steady part, and none in it.
No verdict was wrong or missing.

## With the last fixes

Meridian alone, four times each, of `f3b74da` and `8fbce1b`:

| | `f3b74da` | `8fbce1b` |
| --- | --- | --- |
| cores, steady | 3.85 (3.7 to 5.4) | 3.35 (3.2 to 4.3) |
| processor seconds, with the start | 981 (968 to 1,179) | 1,020 (1,015 to 1,023) |
| share of messages | 1.73% | 1.71% |
| delay p99.9, ms | 321 (318 to 326) | 319 (319 to 324) |

The ranges overlap, so these runs show no cost. No verdict was wrong. They are too short to have many checkpoints, and change no rules, so they say little about P41 and H62.
