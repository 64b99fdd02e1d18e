# A busy node at full size

**Problem.** On `orders` at full size the slowest 1% of verdicts took 38 s in one run and 77 s in another, with a fifth of the cores idle. We expected [the serial part of a step](a-node-on-several-cores.md) to be the cause. It was not.

## The roofline

A model recorded what single monitors were given in a simulation, and played that to them again with the JVM settings of a busy process. For backlogs it let the simulator charge one node the measured time of its critical path, times a factor.
Those programs are not in the repository. The machine was a shared Xeon, each figure is from one run, and the seed is 91007.

| a busy service, in µs an event | processor time | critical path |
| --- | --- | --- |
| on time, with the peers of 400 nodes. Four threads, by the clock | 6.5 to 7 | 5.2 |
| 3 s behind, with 12 nodes. Six threads, by counting | 5.3 | 3.0 |

So one thread can take 140,000 events a second, and a node that has free cores 330,000. At full size the busiest nodes have 74,000 and 81,000 on average. The profile is flat: no method has over 3%.

## What the real run showed

For half a minute the slowest 1% took 1.5 to 3 s. Then one warehouse fell behind for good, and everybody waited for it.

- **Its index had outgrown the heap.** Rules ask for its events by up to seven keys, and 820 MiB held about 200 epochs. Ninety rules have no deadline, so the index keeps about 400, and from then on every segment went to the disk. That took 20% of the monitor's threads.
- **At epoch 300 the first instances moved to the store,** and asked again from their triggers on. Such a window spanned over 48 segments, which turned on the [filters](one-index-of-the-past.md). They took another 24%, mostly in page faults, to spare a few keys their searches.
- **The hubs' threads were full from the start:** they ran for 0.75 of the time, and waited for a core for most of the rest. Thin flows start no lane.

A closed loop then showed why such a node does not come back. **A late owner outran its own settler.** It opened four slabs in a step, while questions about the distant past had one budget, and did not count as work to do beside it.

## What was changed

| change | measured by | before | after |
| --- | --- | --- | --- |
| A filter is written only once long windows have sought a key for each eight rows of a segment. The next segment to leave the heap is written ahead, on a thread of the scratch | that warehouse's events in a settler alone, with 300 keys a second asked over 330 epochs. Its thread's µs an event, and its longest epoch | 3.0 to 3.6; 168 ms | 1.3; 22 ms |
| A late owner works beside its settler's backlog, and opens less while that has one. Keys that want nothing of a segment count as spared | a service with 45,000 events a second whose owner is held up for 35 s, at 2.5 times its measured time | 2.0 of 4.1 million verdicts after 16 s | all after 14 s |
| A hub's sessions decode and encode on workers. Only the guessing of keys is shared, so that comes first | one hub in the second second of 400 simulated nodes, counting four cores | 0.52 s | 0.35 s on its critical path |
| A segment chains an index's keys in up to 32 stripes, by their first bits. Each router's feed had walked all keys to find its own, which took 29% of the nodes' monitors on `random` at full size, and 39% after the load | feeds of 112,000 keys from a settler's heap, in ns a key for 1, 8, 16 and 32 routers | 190; 870; 1,670; 3,240 | 320; 280; 280; 280 |
| A step looks only at the sessions that have something to encode, and not at all of them | not measured. The search took 6 to 8% of the monitors of Meridian's settlers at full size | | |
| A command that is read back from the log is decoded only as far as it is asked for | not measured. The second decoding was a third of the reading of old epochs, or 15% of the warehouse's time after the load | | |

The two parts of the first row were not measured apart. By the real profile, the filters are a little over half.

**The price.** Writing segments takes as much of a core as before, on another thread, and a segment may be written that is then dropped. A settler whose long windows are few searches each segment for them. A single feed of all keys must now sort them. A busy hub wakes up to five more threads.

## The second run

With the first row and the hubs' workers, the slowest 1% took 34 s, and the last verdict 64 s where it had been 109. The hosts took three times as many cores, and the busiest nodes were about 9 s late from their cold start on.
**The warehouse wrote filters all the same.** We had counted every key of a batch as long if one was, and a late owner's batch nearly always has a row with no deadline. Its segments also held only six epochs, so a late key was sought in six or more, each time with checked reads that waited for memory one by one.

These are that warehouse's events in a settler alone, which is asked 14,500 keys an epoch about 330 epochs ago. Thirty of them have no deadline, and the others windows of up to 60 epochs. Each row adds to the one before.

| | µs a late key | µs an event, to follow the journal |
| --- | --- | --- |
| as in that run | 1.37 | 2.49 |
| only keys whose own windows are long count for filters | 2.00 | 1.07 |
| segments of up to 2^20 rows, and not 2^18 | 0.86 | 1.05 |
| the lines of a bunch of keys are fetched together, before any is checked | 0.61 | 1.04 |

If a quarter of the keys are hot ones, a late key costs 1.38 µs where it had cost 1.23, since a search collects all of a key's epochs in its segment.
A segment is now written ahead as soon as the index is three quarters full, or the first would hold up a step for half a second.

**Why it goes to the disk at all.** The index has a tenth of the heap's limit of 8 GiB, whatever the machine has free. It could borrow the room that states leave unused, and would then hold all that these nodes need.
We did not try that: the collector takes 0.2 of a core to mark what is there now, which is as much as the writing.

## The busiest node of `random`

With seed 91006, one node has 92,000 events a second and about 20 million instances in 64 s. It was 70 s late. A model read its profiles, of 12 s each. Neither cores nor the window's round trips seem to be its limit, but the part of a step that one thread does.

- **Under load its settler was behind,** and the monitor's thread ran or waited for a core for 0.91 of the time. Walking the index for the routers' feeds took 40% of that thread, and encoding the answers 25%.
  An owner has half a budget and one slab while its settler is behind. So it got a tenth of a core, where its instances need about one.
- **After the load** the owner's own task and the taking of frames filled the step. A fifth of that compared each row, or each place, with the closes of a whole group, which lay long after most windows.

| change | measured by | before | after |
| --- | --- | --- | --- |
| A feed walks its stripes side by side, and a segment has up to 128. A single chain had waited for memory at each row | six segments of a million rows, with six indexes and 16 routers, in ns a key: in a mapped file; in the heap | 252; 160 | 93; 61 |
| It fetches a bunch of rows from the disk before it reads them | the same, in ns a key | 93 | 71 |
| Workers encode what has waited for a turn, each for routers of its own | not measured. At most the 25% above | | |
| A window that ends before a batch's first gap does not sort the gaps | not measured. At most 6% of the step after the load | | |

Each figure is from one run on a busy machine, and none is from full size. A large segment takes 384 bytes more for each index, and a feed tests 128 stripes in each epoch where it tested 32.
We left the owner's share alone, since [a larger one had buried the settlers](a-node-on-several-cores.md). Still serial after the load are evaluations (20% of the step), declaring (11%) and coding records (8%).

## What gave nothing

- **The compiler's usual inlining, and the parallel collector:** 6.4 to 7.0 µs in all four combinations.
- **Larger tasks for decoding,** of 16 KiB and not 2: 5.1 µs against 4.6 to 5.4. We had feared that waking a worker costs more than so small a task.
- **Holding back a late owner that has no workers.** With one slab a step it does not outrun its settler: the backlog took 16 s either way.
- **Keeping only the indexes that lasting rules ask about.** Those rules are narrow, but between them they ask 49 of the 59.

## Reckoned, and not built

- **Coding the log's records at the end of the owner's task:** a tenth of the critical path of a backlog, if cores are free. The requests for prompt acknowledgements would have to move too.
- **Remembering the hashes of an event's texts** from one index to the next: an eighth of filing, or 2% of a node.
- **Lanes for thin flows.** They would double a node's packets to hubs, and messages are at 9.3% already.
- **Storing what an instance has heard,** in place of asking again. The index could then keep 200 epochs, and these nodes would write nothing. Today they write about 35 MB a second for a few instances' sake.
