# The first version, and a later one against it

`first-version` is `a1461b4a72179ef98f1a78416e97fa732928ef49`. It is the first commit at which everything of the first milestone
held, the test command included. That came late: it already had fingerprints, relays and compact records. So their gains are not
here, but in [keys-routes-and-flushing.md](keys-routes-and-flushing.md) and [verdict-records.md](verdict-records.md).
The later commit is `76849c6`, 18 commits on. Those are mostly fixes, tests and documents.

```sh
./obligo bench --nodes 40 --rate 200000 --rules 5000 --seconds 60 --seed SEED --report report.json
```

The machine was virtual, with 32 AMD EPYC cores, and ran nothing else, though its host has other tenants. The 43 processes and the
driver shared it. Journals were replicated, and the warm-up was the default. These are all the runs, in the order that they ran.
Each checked 33 million verdicts. Delays are in ms, as p50 / p99 / p99.9 / max.

| commit | seed | wrong | byte share | lean | message | total | delay, with warm-up | delay, steady | ack p99, all / steady | cores | RSS MiB, median / max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first | 1 | 0 | 6.56% | 14.02% | 1.49% | 111.5% | 165 / 995 / 1614 / 1987 | 164 / 322 / 375 / 459 | 778 / 53 | 9.17 | 251 / 1499 |
| later | 1 | 0 | 6.55% | 13.99% | 1.47% | 111.4% | 157 / 502 / 935 / 1247 | 157 / 291 / 362 / 460 | 433 / 42 | 7.95 | 236 / 702 |
| first | 2 | 0 | 6.66% | 14.23% | 1.49% | 111.6% | 156 / 546 / 973 / 1476 | 155 / 288 / 361 / 399 | 460 / 41 | 7.86 | 234 / 773 |
| later | 2 | 0 | 6.65% | 14.22% | 1.49% | 111.7% | 159 / 1045 / 1675 / 2036 | 158 / 291 / 364 / 429 | 707 / 41 | 8.18 | 233 / 773 |
| first | 3 | 0 | 6.60% | 14.11% | 1.49% | 111.5% | 157 / 384 / 759 / 1242 | 156 / 285 / 361 / 402 | 383 / 43 | 7.82 | 231 / 789 |
| later | 3 | 0 | 6.61% | 14.12% | 1.49% | 111.5% | 157 / 783 / 1389 / 1719 | 156 / 294 / 365 / 418 | 599 / 48 | 8.01 | 233 / 861 |
| **first** | median | 0 | 6.60% | 14.11% | 1.49% | 111.5% | 157 / 546 / 973 / 1476 | 156 / 288 / 361 / 402 | 460 / 43 | 7.86 | 234 / 789 |
| **later** | median | 0 | 6.61% | 14.12% | 1.49% | 111.5% | 157 / 783 / 1389 / 1719 | 157 / 291 / 364 / 429 | 599 / 42 | 8.01 | 233 / 773 |

- **The first version keeps up, with no wrong verdict.** In no run of either commit did a steady verdict take over 500 ms.
- **The later commit is no faster, and no slower that three runs can show.** Its median delays, cores and memory all lie within the
  first's range. In the first run the cores waited 30 s in all for the host, and in the others 1 to 10 s, which may be why that run
  is the dearest.
- **Both miss 500 ms in the first two or three seconds**, while the JVMs are cold, with delays of up to 2 s. The later commit was the
  worse there in two pairs of three.
- The kernel's byte counts agreed with the program's within 0.02% in every run.
