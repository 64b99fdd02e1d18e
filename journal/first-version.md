# The first version, and later ones against it

`first-version` is `a1461b4a72179ef98f1a78416e97fa732928ef49`. It is the first commit at which everything of the first milestone
held, the test command included. That came late: it already had fingerprints, relays and compact records. So their gains are not
here, but in [keys-routes-and-flushing.md](keys-routes-and-flushing.md) and [verdict-records.md](verdict-records.md).

## Against `3f196e4`

The command and the kind of machine are those of the next section, on a quieter host. These are all the runs, in the order that they ran. Each checked 23 million verdicts, and none was wrong.

| commit | seed | byte share | lean | message | total | delay, with warm-up | delay, steady | steady ack p99 | cores | RSS MiB, median / max | start-up, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first | 361471 | 8.5% | 18.1% | 1.77% | 113.8% | 131 / 1511 / 2581 / 3587 | 121 / 283 / 350 / 459 | 62 | 10.4 | 249 / 1489 | 26 |
| later | 361471 | 5.2% | 11.2% | 1.46% | 110.1% | 152 / 290 / 355 / 408 | 151 / 289 / 354 / 404 | 28 | 6.5 | 277 / 960 | 51 |
| first | 361472 | 6.6% | 14.1% | 1.48% | 111.5% | 158 / 770 / 1174 / 1489 | 156 / 287 / 363 / 402 | 40 | 8.4 | 234 / 697 | 19 |
| later | 361472 | 5.2% | 11.2% | 1.45% | 110.1% | 152 / 287 / 355 / 411 | 151 / 287 / 355 / 403 | 31 | 6.4 | 277 / 1064 | 35 |
| first | 361473 | 6.6% | 14.1% | 1.47% | 111.5% | 157 / 679 / 1104 / 1540 | 156 / 288 / 362 / 409 | 42 | 8.4 | 232 / 726 | 19 |
| later | 361473 | 5.2% | 11.2% | 1.45% | 110.1% | 151 / 290 / 355 / 416 | 151 / 289 / 354 / 411 | 29 | 6.5 | 272 / 884 | 35 |

The later commit sends a fifth fewer bytes on a quarter fewer cores, and is on time from epoch 0. Once warm, the two are equally quick. It is worse at start-up, and in memory.

## Against `0ac0ee1`

```sh
./obligo bench --nodes 40 --rate 200000 --rules 5000 --seconds 40 --seed SEED --report report.json
```

The machine was virtual, with 32 AMD EPYC cores, and ran nothing else, though its host has other tenants. The 43 processes and the
driver shared it. Journals were replicated, and the warm-up was the default. These are all the runs, in the order that they ran, with seeds
not used before. Each checked 23 million verdicts. Delays are in ms, as p50 / p99 / p99.9 / max. Start-up runs from the command until epoch 0.

| commit | seed | wrong | byte share | lean | message | total | delay, with warm-up | delay, steady | ack p99, all / steady | cores | RSS MiB, median / max | start-up, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first | 259281 | 0 | 6.66% | 14.22% | 1.52% | 111.7% | 178 / 1874 / 2541 / 3377 | 174 / 357 / 398 / 507 | 1299 / 86 | 11.54 | 253 / 1415 | 24 |
| later | 259281 | 0 | 5.23% | 11.16% | 1.46% | 110.2% | 165 / 320 / 371 / 443 | 165 / 312 / 370 / 443 | 46 / 39 | 8.54 | 307 / 834 | 65 |
| first | 259282 | 0 | 6.81% | 14.54% | 1.54% | 113.0% | 175 / 3619 / 4251 / 4699 | 170 / 1845 / 2293 / 2613 | 1683 / 581 | 10.72 | 235 / 1175 | 29 |
| later | 259282 | 0 | 5.23% | 11.17% | 1.48% | 110.2% | 176 / 336 / 382 / 473 | 176 / 330 / 381 / 445 | 63 / 47 | 10.10 | 322 / 706 | 49 |
| first | 259283 | 0 | 6.61% | 14.12% | 1.51% | 111.6% | 174 / 1887 / 2569 / 3051 | 171 / 340 / 393 / 473 | 1368 / 64 | 10.47 | 237 / 1080 | 22 |
| later | 259283 | 0 | 5.22% | 11.15% | 1.47% | 110.2% | 163 / 304 / 367 / 435 | 162 / 303 / 366 / 423 | 53 / 37 | 8.40 | 318 / 602 | 49 |
| **first** | median | 0 | 6.66% | 14.22% | 1.52% | 111.7% | 175 / 1887 / 2569 / 3377 | 171 / 357 / 398 / 507 | 1368 / 86 | 10.72 | 237 / 1175 | 24 |
| **later** | median | 0 | 5.23% | 11.16% | 1.47% | 110.2% | 165 / 320 / 371 / 443 | 165 / 312 / 370 / 443 | 53 / 39 | 8.54 | 318 / 706 | 49 |

- **No verdict of the later commit took over 500 ms, from epoch 0 on.** The first version was late for its first four to eight seconds,
  by up to 4.7 s. Its driver was cold too, and up to 1.3 s of that is the driver's own lag.
- **It sends a fifth fewer monitoring bytes.** Messages and the total barely moved.
- **It pays at start-up**, which takes twice as long, since processes rehearse first. A build's first start also makes a cache.
  So over so short a run it uses more CPU in all: 1,565 to 1,691 s against 970 to 1,085.
- **The median process is a third larger**, and the largest is smaller.
- Steady cores are a fifth fewer, but do not lean on that. The first version's include the end of its compiling, and the host was busy: the cores
  waited 12 to 70 s for it in each run, and the first version needed 7.9 cores in the comparison below.
- The kernel's byte counts agreed with the program's within 0.1% for the later commit, and within 1% for the first.

## Against `76849c6`

That commit is 18 after the first version, mostly fixes, tests and documents. The same command ran for 60 s, with seeds 1 to 3, on the same kind of
machine on a quieter host. No verdict was wrong. These are the medians.

| commit | byte share | lean | message | total | delay, with warm-up | delay, steady | ack p99, all / steady | cores | RSS MiB, median / max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first | 6.60% | 14.11% | 1.49% | 111.5% | 157 / 546 / 973 / 1476 | 156 / 288 / 361 / 402 | 460 / 43 | 7.86 | 234 / 789 |
| `76849c6` | 6.61% | 14.12% | 1.49% | 111.5% | 157 / 783 / 1389 / 1719 | 157 / 291 / 364 / 429 | 599 / 42 | 8.01 | 233 / 773 |

It was no faster, and no slower that three runs can show. No steady verdict of either took over 500 ms, and both were up to 2 s late
in the first three seconds.
