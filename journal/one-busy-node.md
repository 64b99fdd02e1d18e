# How much one node can take

**Problem.** At full size, `one-settler` puts 1,000,000 events a second through one node. At `0ac0ee1` that did not keep up: with 12 nodes on one 32-core machine,
every verdict was right, but up to 57 s late. Half the rate kept up and missed 500 ms (p99 690, at most 962). Those runs did not say which part gave way, since each
region also took eighteen times its usual load, and the driver shared the machine.

**So we took the node out of the cluster,** twice.

- *Its monitor alone.* The simulator wrote down every packet, epoch and step of s00 in a full-size run of 12 s. A throwaway program played that to a new monitor in
  real time, with batches decoded on another thread. Monitors are deterministic, so the recorded answers still fitted. "Busy" is the share of time that its own thread spent in a step,
  and "lag" is the longest that a step ended after it was due, for each epoch. Eight cores of a shared machine; three rounds in one JVM, of which the first is cold.
- *Its ingest alone:* a real process and two replicas, with only that node's ledger sending.

## The monitor

The profile: matching events 25%, taking in obligations 23%, writing answers 14%, its own instances 10%, ending watches 7%. Nearly all of it was waiting for memory, in a table of
1.5 million watches. No tuning would halve that.

| design | commit | busy, % | lag p50 / max, ms |
| --- | --- | --- | --- |
| one thread (with the rows of sightings, below) | `79202be`, one hand | 106 to 107 | falls behind: 469 to 1,447 / 1,685 |
| **four shards of watches**, each for some owners. They take in letters and match an epoch at once | `c9eb1f2` | 67 to 83 | 51 to 69 / 110 to 348 |
| the node's own watches in a shard apart, and **its owner's work beside the others' matching**; indexing as a task; **letters sorted and digested in the shards** | `79202be` | 53 to 61 | 36 to 45 / 77 to 92 |

The whole process used 2.2 cores where it had used 1.8. What is still on one thread is the owner (a quarter), reading letters, and packing them.

- **Shards are by owner, not by key.** By key, each event would visit one shard and not all. But a fingerprint may be shorter than a shard's number, and a letter's sightings
  would have to be merged from all shards. By owner, all that an `Answerer` touches is in one shard, and a lookup that finds nothing costs some nanoseconds. We built only this one.
  It does nothing for a settler whose work comes from a single owner.
- **The monitor still has no threads.** It hands lists of tasks to `Hands`, and what it says does not depend on how they run. The simulator runs small lists backwards and large ones on real
  threads, so every seed also looks for races. The process lends half its cores, at most six, and only for lists of 4,000 events or more.
- **Sightings are rows of numbers,** with the key copied while the event is in the cache. We expected writing to fall from 14% to 5%. It fell to 11: copying keys bit by bit took what the
  cache misses had. That is why letters are drafted in the shards too.
- **Not built:** watches in columns. It would spare the collector, but pauses were only 6 to 9% of the time.

## Ingest

| | acknowledgement p50 / p99, ms | driver's lag p50 |
| --- | --- | --- |
| an epoch of 100,000 events as one batch, encoded when it ends | 116 / 549 | 48 |
| five batches as the epoch goes by, encoded ahead (`3bbefca`) | 17 / 205 | 1 |

I had meant to spare the server its decoding and encoding again. The profile said that those took 12% and 7% of a core, and that the *driver* took half an epoch to encode.
So **this gain is mostly the ledger's**: it is how a ledger of that size has to send, and the client's page now says so. The server's part was to keep a leader's
batches until its monitor has read them. It had kept four, which is less than an epoch of five.

## On separate machines

`bfc27c2`, 400 nodes, the settlement node on eight cores and its driver on eight more, with packets of 9,000 bytes. 187 M verdicts each, none wrong.

| run | byte / message / total / lean, % | delay p50 / p99 / p99.9 / max, ms | s00 |
| --- | --- | --- | --- |
| first | 6.0 / 1.70 / 109.4 / 12.6 | 336 / 2,827 / 2,913 / 3,031 | on time only from second 12 to 19 |
| second | 5.3 / 1.37 / 111.1 / 11.2 | 159 / 334 / 384 / **507** | 1.75 cores, 2,399 MiB |

In the first, the monitor's thread was only 34 to 46% busy while verdicts were seconds late. The driver's machine had 25 TCP timeouts, and spent 23% of its time in the kernel; we
think that its heap was growing into memory that the virtual machine had yet to be given. A flight recording of s00 also began at second 20. The second run fixed the driver's heap,
gave s00 2 GiB from the start and recorded nothing. So three things changed at once, and we do not know the share of each.

With packets of 1,500 bytes (`32a34f5`) it kept up but was late for 27 s, by up to 1,389 ms. The monitor's thread was 36 to 40% busy, and the batches were what came late. On slower machines, its driver began 6 s late and
it fell further behind. Sending the second copy from the first follower would halve what the leader sends; we did not try it.

## The busiest region

It owns instances and settles few, so shards do not help it, and it has two cores. A burst brings it 170,000 events a second. Its recording, at 159,000, on two cores of a
loaded machine, six settings side by side, four warm rounds each:

| collector | busy, % | of which paused | cores | lag p90, ms |
| --- | --- | --- | --- | --- |
| G1, as before | 65 to 87 | 13 to 14 | 1.02 to 1.28 | 90 to 277 |
| with huge pages | 54 to 76 | 12 to 17 | 0.87 to 1.22 | 82 to 115 |
| promoting at once | 65 to 72 | 10 to 11 | 1.05 to 1.18 | 95 to 125 |
| both | 52 to 65 | 8 to 14 | 0.86 to 0.99 | 62 to 107 |
| both, and pauses of 60 ms | 53 to 76 | 7 to 16 | 0.85 to 1.17 | 75 to 238 |
| **generational Shenandoah**, 2 GiB, huge pages | 50 to 63 | 0 | 0.62 to 0.84 | 55 to 67 |

A real process on two cores of its own had shown no such difference (at most 518 ms with G1, 516 with Shenandoah, 695 with ZGC), and I nearly dropped the idea. At full size, where the machine
also carries a tunnel and a driver, with a seed that has this region burst at second 10 (`bfc27c2`, packets of 9,000 bytes, one run each, none wrong):

| busy processes have | that machine in the burst | delay p99.9 / max, ms | over 500 ms, of 188 M | cores | largest RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| G1 with huge pages, promoting at once, 768 MiB at the start | 98% busy | 1,977 / 2,505 | 1,778,012 | 53.8 | 1,095 |
| Shenandoah, 1,500 MiB | 74% busy | 367 / 542 | 240 | 56.7 | 1,892 |

**We took Shenandoah for a busy node that has a small machine to itself** (`Heap`). The price is memory, and a limit that no longer grows. It uses all the heap that it may: with a soft
limit of 1,500 MiB and a hard one of 8 GiB, the one settler's recording reached 3.5 GiB, and bounding the young generation did no better. So the heap is fixed, at 2,300 MiB. The log keeps G1, as its heap
must be able to grow during an absence.

The drivers changed too, and that is in both rows. They prepare five seconds ahead and not one, at a lower priority, so that a burst's checking no longer takes the node's cores during the burst.
