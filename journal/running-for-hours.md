# Running for hours

Checkpoints and retention should keep memory, disk and restart time flat. They had run only in short tests. All figures are from one
32-core machine that other work kept at a load of 70 to 180, so times are long and noisy; sizes are not affected.

## 36 minutes in real time

At 37c1892: `meridian`, 12 nodes, 40,000 events a second, 5,000 rules, replicated journals, `verdict_retention_mib` 32.
236,844,498 verdicts, none wrong. Sizes are in MiB, and those of disks and resident memory are summed over all 15 processes.

| second | live heap: busiest region | settler | log | resident | journals | Raft logs of partitions | archives |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 130 | 54 | 33 | 25 | 5,436 | 371 | 12 | 72 |
| 488 | 56 | 36 | 29 | 5,860 | 1,391 | 25 | 235 |
| 728 | 45 | 39 | 29 | 5,824 | 2,074 | 27 | 281 |
| 1,212 | 45 | 37 | 28 | 5,838 | 1,784 | 24 | 230 |
| 1,568 | 57 | 37 | 28 | 5,839 | 1,937 | 27 | 248 |
| 2,044 | 59 | 36 | 31 | 5,856 | 2,018 | 24 | 242 |

- Journals swing between 6,000 and 7,500 epochs. Archives stay at the 32 MiB that were set, plus up to a chunk, for each of six
  replicas. An early cursor got a 400 that says why.
- Class histograms of four processes at seconds 840, 1,320 and 1,800 showed no class that kept gaining more than 4,000 objects. We
  found no leak.

| killed at second | 270 | 810 | 2,070 |
| --- | --- | --- | --- |
| a region serves again, from its start | 8.8 s | 8.6 s | 7.5 s |
| a log leader does | 10.3 s | 10.5 s | 7.9 s |

## Hours of epochs, with deadlines of an hour

Real processes, fed unpaced by a throwaway script: two regions with 10 holds an epoch each, and one settler.

```
rule settled on h: hold at regions expect eventually[0,36000] capture(id == h.id) at h.settle
rule once_only on h: hold(amount >= 990) at regions expect count[0,36000](capture(id == h.id) at h.settle) <= 1
rule calm on start expect always not panic at all
rule beating on start expect always eventually[0,100] beat at s0
rule one_primary on epoch expect nodes(primary(shard == 7) at regions) <= 1
rule hourly on epoch expect eventually[0,36000] promoted at regions
```

One hold in 1,000 is never captured, and one after 50 minutes. A region and a log leader are killed early and late. The check was
weaker than the benchmark's: the numbers of broken and undecided verdicts of each rule, which were right in every run that finished.

**With 1% of holds open for an hour** (just before bd240ae), five hours took three minutes. Heaps stayed at 16 to 24 MiB. Journals moved between 25
and 68 MiB, where the events of five hours take over 240. The `on start` rules hold nothing back; `hourly` holds the journals back to its
oldest open instance. Restarts took 6.7 and 7.3 s early, and 6.7 and 7.0 s late.

**With every hold open for an hour**, 360,000 at each region, it failed. A checkpoint took only the oldest 50,000 cases. So the
journals kept the whole hour, with a hundred useless checkpoints in it. A new monitor asked for the other 310,000 again, 16 epochs to a
letter, and for each letter the settler read the rest of the hour back.

| | oldest 50,000 (bd240ae) | all, in slices (just before 56c4c4b) |
| --- | --- | --- |
| journals at 1, 1.5, 2 and 2.5 hours | 509, 444, 878 MiB; stopped | 330, 302, 611, 265 MiB |
| open at the restarted region, half an hour of epochs later | 558,418: still recovering | 361,958: as before |
| live heap of a region; of the settler | 180; 129 MiB | 205 to 225; 137 to 148 MiB |

Now a checkpoint takes up to two million cases. It is written 4,000 cases at a step, which is sound because a residual is as good at
one time as at another. A large one is taken up to four times less often, and a letter about long windows may span 512 epochs.

## What is left

- Those journals are still nine tenths checkpoints. Each is whole, and stays until the epochs around it go.
- Nothing bounds the cases that are within their deadline at a node that answers. They take about 500 bytes each at the owner and
  170 at the settler.
- After a restart, the cases younger than the last checkpoint are asked again, and each letter reads the settler's journal from its
  epoch to the present. With long windows *and* a busy settler that could take minutes. We have not measured it.
