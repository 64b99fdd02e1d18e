# What watching costs

The operator's tools should raise neither the shares nor the delay by more than a twentieth. On a busy machine that could not be
told ([explaining-instances.md](explaining-instances.md)), so we compared a cluster that nobody watched with one that was watched throughout:

- one console tab: the catalog, the overview every 3 s, and its feed of broken and undecided verdicts;
- `/metrics` of all 43 processes every 5 s;
- a second follower of `only=broken,undecided`;
- every 5 s, an `explain` of the newest broken instance, and a `find` of its payment at all nodes.

All but the scrapes went to one process, which also served a node. The machine was virtual, with 32 AMD EPYC cores, and ran only the
cluster, its driver and the watcher, though its host has other tenants.

```sh
./obligo bench --nodes 40 --rate 200000 --rules 5000 --seconds 25 --warmup 140 --data DIR --report report.json
```

## On a busy host

These are all the runs, of `f312e26` with seed 1, in the order that they ran. Delays are in ms, as p50 / p99 / p99.9 / max. The last column
is how long the machine's cores waited for the host's, in all.

| watched | wrong | byte share | lean | message | total | delay, with warm-up | delay, steady | ack p99, all / steady | cores | RSS MiB, median / max | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no | 0 | 6.59% | 14.09% | 1.51% | 111.6% | 179 / 358 / 391 / 486 | 177 / 351 / 386 / 486 | 73 / 69 | 11.39 | 250 / 1287 | 25 s |
| yes | 0 | 6.94% | 14.83% | 1.70% | 112.0% | 204 / 573 / 685 / 853 | 201 / 570 / 686 / 853 | 216 / 220 | 13.09 | 261 / 2225 | 230 s |
| no | 0 | 8.14% | 17.39% | 1.77% | 113.3% | 160 / 398 / 496 / 641 | 158 / 395 / 488 / 640 | 175 / 176 | 12.25 | 236 / 919 | 221 s |
| yes | 0 | 9.22% | 19.71% | 1.90% | 114.7% | 142 / 354 / 437 / 568 | 138 / 305 / 380 / 500 | 132 / 99 | 13.03 | 242 / 2379 | 188 s |
| no | 0 | 6.65% | 14.21% | 1.52% | 111.6% | 179 / 380 / 441 / 566 | 179 / 382 / 442 / 566 | 132 / 135 | 10.74 | 236 / 1136 | 129 s |
| yes | 0 | 6.72% | 14.36% | 1.60% | 111.8% | 184 / 390 / 470 / 613 | 181 / 375 / 413 / 576 | 119 / 107 | 11.85 | 241 / 2631 | 119 s |
| change of the median | | +4% | +4% | +11% | +0.4% | +3 / +3 / +7 / +8% | +2 / -2 / -7 / +2% | 0 / -21% | +14% | +3 / +109% | |

**These runs do not show that watching stays within a twentieth.** The unwatched runs differ among themselves by 23% in the byte
share, far more than what we look for. But all four shares were higher with watching in every pair, the message share by 5 to 12%.
Watching also took 0.8 to 1.7 cores, and doubled the memory of the largest process.

## On a quieter host

So we ran one more series, of `76849c6`, with `--seconds 20`.

| watched | wrong | byte share | lean | message | total | delay, with warm-up | delay, steady | ack p99, all / steady | cores | RSS MiB, median / max | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no | 0 | 6.57% | 14.05% | 1.50% | 111.5% | 186 / 355 / 402 / 490 | 184 / 354 / 395 / 466 | 73 / 68 | 12.76 | 243 / 1177 | 60 s |
| yes | 0 | 6.56% | 14.01% | 1.54% | 111.6% | 182 / 353 / 391 / 540 | 181 / 343 / 388 / 474 | 77 / 72 | 13.45 | 242 / 2172 | 25 s |
| no | 0 | 9.50% | 20.30% | 1.87% | 115.0% | 134 / 275 / 331 / 438 | 131 / 275 / 312 / 412 | 55 / 52 | 13.15 | 238 / 880 | 14 s |
| yes | 0 | 6.56% | 14.03% | 1.53% | 111.5% | 184 / 352 / 391 / 519 | 183 / 348 / 390 / 519 | 74 / 74 | 12.86 | 241 / 2459 | 26 s |
| no | 0 | 6.56% | 14.01% | 1.49% | 111.5% | 182 / 342 / 388 / 462 | 181 / 322 / 388 / 450 | 69 / 69 | 12.16 | 238 / 960 | 17 s |
| yes | 0 | 6.56% | 14.03% | 1.53% | 111.5% | 181 / 355 / 389 / 490 | 180 / 356 / 388 / 490 | 69 / 67 | 13.22 | 244 / 1597 | 18 s |
| change of the median | | 0% | 0% | +2% | 0% | 0 / +3 / +1 / +12% | 0 / +8 / 0 / +9% | +7 / +6% | +4% | +2 / +126% | |

- **Here the shares, the median delay and p99.9 stay within a twentieth.**
- **The worst delay does not.** It rose by 9%, and in one watched run 92 steady verdicts took over 500 ms; unwatched, none did. The
  steady p99 rose by 8%, though less than the unwatched runs differ. We did not measure the tools apart, so we cannot say which is to blame.
- The process that is asked is the one that grows: to between 1.1 and 1.4 GiB under steady load, and up to 2.4 GiB after it, presumably
  as the closing sends every open instance to its two followers.
- An `explain` took 0.2 s on average, a `find` 0.4 s, an overview 0.25 s, and a scrape 0.05 s.
- **Not explained:** three of the twelve runs, two of them unwatched, had a byte share of 8.1 to 9.5% rather than 6.6 to 6.9%, together
  with a lower median delay. None of the six 60 s runs in [first-version.md](first-version.md), with the default warm-up, did.

## Why, and what we did

A profile of the asked process and of a settlement node, a log of the collector, and reading the code showed these. We mended them
together, so the table after shows their sum and not their parts.

| cause | how we knew | now |
| --- | --- | --- |
| every scrape and every overview proved each journal's lead, with an entry that all three replicas sync | the message share rose in every pair; then the code | only `status` does. The others take the lead on trust |
| `find` decoded every event of every journal, at all nodes at once | 15% of a settlement node's allocation, with one search in 5 s | it looks for the value's bytes first, and decodes only those epochs |
| a monitor walked all its older cases to say that none was waiting | the code. With deadlines of hours that is millions, at each scrape | it walks them only if some mark is late |
| a line of JSON with evidence made two generators and a map | as the closing sent every open instance to a follower, the heap grew from 536 to 1,532 MiB in a second, with 91 MiB alive | lines are written by hand |
| requests shared two carriers with ingest, on virtual threads, which nothing preempts | the code only | requests have threads of the platform |
| each scrape built thousands of series with the library, and read every rule again for the lean estimate | the code only | those series are written by hand, and the rules are read once |

I had expected the doubled memory to be something kept for each follower. Nothing was kept; it was garbage, and the collector grew the heap to keep pace.

`tools/operator-cost` now plays the operator, with the real `./obligo alert` in place of the second follower, and scrapes spread over their interval as Prometheus does.
These are all its runs of `b89946d`, in their order, on a quiet virtual machine of 32 cores:

```sh
tools/operator-cost DIR --nodes 40 --rate 200000 --rules 5000 --seconds 30 [--watch console metrics alerts explain find]
```

| watched | wrong | byte / message / total / lean, % | steady delay, ms | ack p99 / max | cores | asked process's peak RSS, before / after the closing, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| no | 0 | 5.01 / 1.49 / 109.9 / 10.70 | 156 / 288 / 360 / 403 | 27 / 120 | 6.98 | 703 / 703 |
| yes | 0 | 5.01 / 1.49 / 109.9 / 10.71 | 155 / 289 / 358 / 403 | 34 / 123 | 7.20 | 674 / 968 |
| no | 0 | 5.01 / 1.48 / 109.9 / 10.70 | 155 / 288 / 358 / 410 | 28 / 119 | 6.73 | 818 / 818 |
| yes | 0 | 5.01 / 1.49 / 109.9 / 10.70 | 154 / 286 / 358 / 398 | 37 / 121 | 6.91 | 603 / 881 |
| no | 0 | 5.00 / 1.48 / 109.9 / 10.70 | 156 / 286 / 360 / 399 | 31 / 121 | 6.76 | 767 / 767 |
| yes | 0 | 5.01 / 1.48 / 109.9 / 10.70 | 154 / 286 / 358 / 410 | 28 / 122 | 6.94 | 733 / 1,095 |
| change of the median | | 0 / +1 / 0 / 0% | -1 / -1 / -1 / 0% | +21 / +2% | +3% | -12 / +26% |

- **The shares and the delay stay within a twentieth,** the worst delay too.
- The p99 of acknowledgements was 7 and 9 ms higher in two pairs, and 3 lower in the third.
- Following a flood of undecided verdicts still grows the asked process, by a quarter rather than twofold.
- The monitors themselves became faster between the two series, and the unwatched runs far more alike, so not all of the gain is from the mending above.
- This is 40 nodes. An overview asks every process, and has not been timed at 400 real ones.
