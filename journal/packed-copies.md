# Packed copies

## The problem

Each event went to two followers as it is stored. Meridian copied 56 bytes an event at full size, against 5 for all monitoring, so its total was over 120% of a collector's.
Both copies together took 2.3 to 5 times `lean_central_bytes`. The goal was 1.3 times, and a total of 60% on Meridian.

## What was tried

Each codec packed up to 100 epochs of 10 to 14 nodes, with 240 to 580 events an entry. These are bytes an event for one copy, without the headers of calls.
The commit `c0a88542` has the losers, and the program that compared them.

| | Meridian | orders | ads | parcels | grid |
| --- | --- | --- | --- | --- | --- |
| as stored | 24.6 | 36.6 | 40.8 | 29.3 | 26.7 |
| zstd, each entry alone | 21.7 | 24.7 | 25.0 | 13.0 | |
| zstd stream, level 1, a window of 2 MiB | 13.9 | 19.5 | 20.2 | 11.1 | 10.1 |
| a model of `Event` objects | 11.2 | 12.3 | 13.4 | 5.0 | 4.7 |
| **a model of their bytes** | 11.2 | 12.6 | 13.4 | 5.0 | 4.7 |
| the goal: 0.65 of a lean collector | 14.8 | 17.0 | 17.1 | 9.8 | 9.0 |

The times are nanoseconds an event to pack and to unpack, as the best of three on a busy machine. They vary by up to a factor of two.

| | Meridian, C2 | Meridian, C1 | ads, C2 | ads, C1 | memory of both ends |
| --- | --- | --- | --- | --- | --- |
| zstd stream | 327, 77 | 176, 50 | 356, 119 | 458, 144 | two windows of 2 MiB, outside the heap |
| model of objects | 911, 679 | 834, 621 | 2,506, 1,997 | 3,772, 3,226 | 2.1 MiB on Meridian |
| model of bytes | 701, 511 | 963, 642 | 1,853, 1,144 | 1,725, 1,012 | 1.6 MiB on Meridian |

The zstd stream is four to ten times cheaper. But it misses the goal on every workload but Meridian, and on all ten fresh seeds below.
It cannot see that a serial number follows another, and pays some bytes for each match.

The model of objects was a first trial. It left out optional and added fields, sources and entries of over 256 KiB.
The model of bytes keeps its ideas and covers those. It needs no schema at the follower, and whatever it does not understand still arrives as it was.

## How it works

- An event names a **parent**, a recent event with the same key, and gives only the fields that differ. Those go through an adaptive arithmetic coder. Recent means 24 entries, and at most 131,072 events or 4 MiB.
- A source's seal repeats its posts, at under half a byte an event. Records' ids are not modelled.
- Heads of commands are told by how they differ from the last, and the leader's id goes once a stream. An empty epoch's entry takes under 10 bytes.
- The store's rows, checkpoints and the verdict log's records are deflated. What does not shrink is tried only one time in 17.
  We took the JDK's deflate over zstd, since a process must replicate even where zstd cannot be loaded.
- The leader packs once, and keeps up to 1 MiB for the slower follower. One that is out of step gets a stream of its own until it can join again.
- Nothing is assumed of a follower. An entry either begins a stream or follows the one before, and carries the checksum of the stream so far. Any doubt fails the call, and the leader begins afresh.

## On real processes

Meridian ran on 24 nodes at 120,000 events a second, on 32 idle cores, three times each way. No verdict was wrong or late.

| | before | after |
| --- | --- | --- |
| copy bytes an event, with the log and all headers | 52.5 | 25.0 |
| against `lean_central_bytes` | 2.28 | 1.08 |
| total share; byte share 5.6% and lean share 12% both ways, with `replicated` journals | 111% | 56% |
| 99th percentile of delay, ms | 204 to 236 | 211 to 230 |
| cores in all | 4.4 to 5.5 | 5.0 to 5.6 |
| cores of the storage threads | 1.8 to 2.3 | 2.3 to 2.5 |

So packing costs 2 to 4 microseconds an event over the three replicas, or about 8% of the cluster's processor time. That is twice what the loop above suggests, probably since a quiet node's model is out of the cache at each entry.

Six quiet nodes in three sites, at 1,000 events a second each, went from 64.2 to 32.3 bytes, or 1.29 times the lean collector. Their nine processes overloaded four shared cores both ways, and more verdicts were late with packing: 258,000 against 70,000, in one run each.
`check --sample` had predicted 35.5 bytes between sites for the packed run, and 36.0 were counted.

## Fresh seeds

Nothing was tuned on these ten `random` workloads. The figures are both copies against `lean_central_bytes`, without the headers of calls, which add 0.03 to 0.13.

| seed | 9101 | 9102 | 9103 | 9104 | 9105 | 9106 | 9107 | 9108 | 9109 | 9110 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| zstd stream | 1.88 | 1.55 | 1.56 | 1.75 | 1.35 | 1.44 | 1.74 | 1.73 | 1.87 | 1.66 |
| model of bytes | 1.22 | 0.84 | 1.18 | 0.81 | 0.79 | 0.85 | 1.18 | 0.94 | **1.41** | 0.84 |

Seed 9109 misses the goal, and so does 9101 once headers are counted. In 9109 each event brings a uuid that is new to its node. Those alone take 15.2 of the 18.3 bytes, and the goal leaves 16.9.
Events that were nothing but such uuids would take nearly twice the collector's bytes under any codec, so the goal cannot hold for every workload.

## A leader that is short of time

[The busiest nodes' saves fell behind](bugs/p303-the-busiest-nodes-saves-fell-behind.md), since every acknowledgement waits for one packing and one unpacking. These are the busiest nodes of three fresh workloads, with 1,700 events an entry, on C2: bytes an event, and nanoseconds to pack and to unpack.

| | orders | ads | random-addressed |
| --- | --- | --- | --- |
| the model | 8.1; 908, 686 | 11.4; 1,160, 813 | 4.9; 824, 578 |
| the model and deflate in turn | 13.1; 1,010, 556 | 22.7; 1,749, 877 | 8.8; 629, 331 |
| the JDK's deflate | 18.7; 567, 185 | 27.6; 804, 259 | 11.5; 341, 114 |
| zstd, each entry alone | 18.8; 142, 72 | 27.1; 150, 74 | 11.3; 81, 43 |
| **as it is** | 32.2; 40, 15 | 45.8; 31, 11 | 21.7; 12, 4 |

| option | why or why not |
| --- | --- |
| zstd | It gives the most for its time. But a follower may be unable to load it, so each would have to say so, in a new format. It saves only 12% on Meridian. This is the next step if the bytes matter |
| deflate, and then as it is | [Built first](deflating-when-short-of-time.patch). We had expected it to be far cheaper than the model, and it takes half the time. The modelled entries between deflated ones lacked their parents, and so took longer |
| to stop packing whenever a follower is behind | A narrow link puts it behind too, and would get more bytes just then |
| **a budget of time, and beyond it as it is** | Chosen. Followers could always read such entries |

`PackingBudget` gives a stream a tenth of the time that passes, with its waits for a core. At a debt of 150 ms the stream stops packing until all is repaid, so it packs in long stretches. A long wait [earns a credit](bugs/a-backlog-behind-a-narrow-link-goes-partly-unpacked.md) for the entries that follow it at once. A follower that is more starved than its leader raises the price by their ratio, which the pulses tell. The shared stream goes by [the quicker follower](bugs/a-starved-follower-unpacked-the-others-copies.md).

**What it costs.** Unpacked copies take two to four times the bytes. Healthy Meridian at full size reaches the budget at its busiest nodes, and its total share went from 62% to 74% in one run.
A node whose packing needs over a tenth of the time, and whose link carries its copies only if they are packed, now falls behind. We did not build that case. `check --sample` predicts packed copies.

### On a starved machine

One ledger sent 120,000 events a second with text keys, and three times as many for 2 s. Its node's three replicas were 40 ms apart, and shared three cores with 15 spinning threads. These are the typical and the slowest 1% of saves over 16 to 20 s, in seconds, with each run shown.

| | on a disk that others used too | in memory, with a busy process's heap |
| --- | --- | --- |
| before | 12.9; 15.5 | 10.0; 12.4 and 9.6; 12.2 |
| a budget of a fifth, with deflate | 6.7; 8.8 | |
| a budget of a tenth, and [the window of bytes](pipelining-appends.md#a-window-of-bytes) | 4.6; 5.9 | 0.6; 1.8 and 0.7; 2.3 |

The node sent 220 MB in place of 68. What is left in memory is the burst. The first column's runs also had a small heap, and the leader spent a quarter of its time in collections.
On that disk, the thread that writes the leader's log was busy nine tenths of the time. A file of the log takes only three full entries, and each new one costs three more syncs and a MiB of zeros. Larger files for busy journals were not tried, since Ratis keeps three in the heap.

## Disks

Disks are unchanged. A journal is read from any epoch, so each entry would have to be packed alone. That gives 18.4, 17.8, 18.3 and 7.5 bytes on the first four workloads, which saves 25 to 74%.
But every reading of a journal would take 0.8 to 1.6 microseconds more for each event, and the model would become a stored format for ever. Packing each file as it is sealed would reach the figures of the stream, and is the better way if disks become the limit.

## Wrong guesses

- We expected the model of bytes to be much faster than that of objects. It is so only on text. The arithmetic coder takes a quarter of its time, and no other part more than 7%.
