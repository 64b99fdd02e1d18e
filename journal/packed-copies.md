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

## Disks

Disks are unchanged. A journal is read from any epoch, so each entry would have to be packed alone. That gives 18.4, 17.8, 18.3 and 7.5 bytes on the first four workloads, which saves 25 to 74%.
But every reading of a journal would take 0.8 to 1.6 microseconds more for each event, and the model would become a stored format for ever. Packing each file as it is sealed would reach the figures of the stream, and is the better way if disks become the limit.

## Wrong guesses

- We expected the model of bytes to be much faster than that of objects. It is so only on text. The arithmetic coder takes a quarter of its time, and no other part more than 7%.
