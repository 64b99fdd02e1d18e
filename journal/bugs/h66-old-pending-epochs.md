# H66: one day-long hold in each epoch filled the log

**Fixed**, since there is one core. The instances of long rules leave the log's heap for its shelf, and so do those of short rules that wait for a silent node. No other instance of a node stays open for over about a minute. `DayLongHoldsTest` runs both kinds for over an hour in a two-hundredth of a default heap. A hub's instances are [H56](h56-scattered-instances-fill-the-log.md).

## The problem

Five nodes each opened one hold of a day in every epoch, with a tenth of a default partition's heap. After two hours the log had no room, and no rule got verdicts.

The report said that an epoch of 11 bytes was charged 200. The first guess was a wrong constant. It was right: an epoch was an `EpochInstances`, a `CompactedEpoch`, an array and an entry in two maps,
which add up to about 196 bytes. Lowering the charge would have swapped a full log for a full heap.

## Options

| option | charge for such an epoch, with two copies | lasts, by that charge | |
| --- | --- | --- | --- |
| objects, as before | about 220 | 2 hours | |
| **pages of bytes** (`PackedEpochs`) | about 32 | about 14 hours | built. No stored format changes |
| pages in snapshots too | 27 | 17 hours | not built. It changes a format, and is still under a day |
| runs of equal epochs, as a hub has | 0 in this case | | not built. Real epochs differ in their indices, so it would only pass the test |
| old epochs on disk | 0 | as long as the disk | built for the new core, as the shelf |

A page is 2 KiB, and a change copies one. Epochs over 512 bytes stay objects. A snapshot is read straight into pages, since adding epoch by epoch would copy a page for each.
The log packs whatever it has compacted. The old core's owners hold on to their epochs' objects, so they do not pack.

`DayLongHoldsTest` is the reported case, 2.5 hours long. **Under the old core a whole day of it still does not fit.**

## The shelf

Pages still cost 4 bytes for each hold at both ends. At 30 million a new owner fetched 120 MB, and one verdict for an old hold expanded, swept and packed its whole epoch twice.
[verdict-records.md](../mechanisms/verdict-records.md#the-shelf) says what was built. The options below were weighed on paper, and only the chosen ones were built.

| question | chosen | left, and why |
| --- | --- | --- |
| who decides what is old | the owner, once its store has the rows | the log, paging epochs unseen: records are coded against an epoch's entries, so the owner would need them too. That would have served the old core, whose owners fill first |
| a verdict for an instance that is not open | dropped | refused, as for young ones: a successor's store has rows of decided instances, and it could only tell by fetching the set |
| the store | files that never change, with the same bytes at each replica | RocksDB: its files differ between replicas, so one could not mend another's, and a snapshot every 2 MiB of log would be a checkpoint. Keys arrive in order and are only deleted, which needs no general merge |
| what is decided since | marks in the heap, and a new file at one in 64 | a bit for each instance in the heap: 12 MB in every snapshot at 100 million. A new file for each verdict: 500 kB each |
| a store that is lost | asks the log for pages of open instances | putting them back in the lease needs the heap that was to be saved. Deriving them from the journal cannot tell a trimmed epoch from one with nothing open |
| the format | a record whose length has bit 29 set, and trailers in snapshots | a new version of the coder's models, with the old one kept for replay. As it is, the stored samples of levels 1 and 2 read unchanged |

### Figures

`ShelfBenchmark` has an owner's producer and three replicas on disk in one JVM with 1 GiB, and checks that each of **100 million** holds, 500 an epoch, gets one verdict. There is no engine or state store in it.
Each column is **one run**, without surefire's limit on the compiler, on three cores that other runs shared, with the files in the page cache. CPU is the whole process's, so about three times a replica's.

| | a verdict decodes its whole block | it reads up to its instance | the floor for three replicas, by estimate |
| --- | --- | --- | --- |
| declaring and shelving a hold | 1.6 µs | 1.8 | 0.3 |
| a verdict at random, 4 million of them | 26 µs, and 2 bytes to the log | 21 | 5: a read of 500 bytes and half its decoding |
| a verdict in order | 1.3 µs | 1.1 | 0.2 |
| a new owner's lease and first verdict | 0.17 s, 665 kB | 0.04 s | those are its 330 young epochs |
| failover of the log | 0.5 s | 0.7 s | |
| restart of a replica; with an empty disk | 5.7 s; 8.2 s | 4.5 s; 5.4 s | |
| live heap of all; a snapshot; the shelf at one replica | 61 MiB; 0.9 MB; 226 MB | 58; 0.9; 223 | |

The difference in CPU between the columns is small, and may be noise. A restart probably spends its time on the up to a million verdicts that 2 MiB of log can hold. That was not profiled.

`OpenHoldsBenchmark` at 30 million holds, one run with 1 GiB, against the last column in [the durable path](../the-durable-path.md). Its log keeps the shelf's files in the heap. Its owner had nothing young when it failed.

| | before | with the shelf |
| --- | --- | --- |
| failover of the owner | 3.1 s, 120 MB from the log | 0.25 s, 905 bytes |
| a capture of a random old hold, on the monitors' thread | 132 µs | 51 |
| live heap of all three | 331 MiB | 237 |

100 million were not run with the stores, which would take 9 GB.

Once, `up --core new` took 3 million holds and 45,659 captures of them. The owner and each process of the log were killed in turn, and two of the log's came back with empty disks. Each hold got its right verdict once, and all replicas had as many files, of the same total size.

### Mistakes

- Snapshots went by the bytes of the log and of verdicts. Five million like holds took 50 kB of log, so there was none: a restart replayed for 4.7 s, and 41 MB of files held 10. What the shelves write now counts too.
- A move first took whole epochs, at 20 bytes an instance. One epoch of 250,000 events and 100 rules would have exhausted every replica, at every replay. That was found by reading. A move now stops at 65,536 instances, in the middle of an epoch if need be.
- The shelving case of `ExactlyOnceTest` first missed its time limit in 8 of 60 seeds. Its owner has no store, and drained thousands of instances through pages of 5, at a steady 30 a second. A second reader found the test wrong, since its limit measured the size of a page. Pages hold 200 only in the seeds with up to 300 rules, and `ShelfPagesTest` checks that one pass leaves nothing out.

### Not built

A [prototype](u11-instances-with-no-deadline-held-up-other-rules.md) had the old core shelve too. `soItDoesUnderTheOldCoreWithATinyHeap` still stopped, at epoch 1,598 of 4,000. The likely cause is that five shelves' tails, of up to 160 kB each, are more than that log's room.

A hub's runs (H56) and the instances of rules that do not last stay in the heap, since their owners hold them too. The log does not slow an owner when its disk is short.

## Found on the way

- Compaction was due every so many epoch numbers. A sparse ledger passes that many with each declaration, so each walked all pending epochs: 22% of a backtest of 35 days. It now counts declarations too, and takes 5%.
- A log that ran short compacted its epochs at once, but packed them only later. So it told owners to postpone while it had room to find. It now does both at once.
- A record that overtook the one before it was ignored, and sent again after 700 ms. With up to 20 ms of jitter and no fault, verdicts of the new core came after 6 to 10 epochs. The hub now proposes such a record again (`EarlySegments`).
