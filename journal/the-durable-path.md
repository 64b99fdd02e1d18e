# Instances that stay open for days

## The problem

A node with a heap of 1 GiB stopped all its rules at 194,000 to 679,000 open holds (H65), and a hold of 30 days kept 30 days of every journal. The goal is 100 million open holds at one owner and one settler.
[journal/mechanisms/durable-path.md](mechanisms/durable-path.md) says what was built. This entry is about the engine's side. [The next](the-state-store-on-real-processes.md) puts it on replicas, and changes some of these choices.

## Choices

| question | chosen | left, and why |
| --- | --- | --- |
| how an instance moves | the durable path copies it from the journal and asks again. Both paths hold it for some seconds | handing over its facts and open inquiries ties the two paths together. With no overlap, a verdict would wait for two commits |
| how a settler survives a restart | the owner names its saved cursor, and the settler reads its journal from there | a table of answers that are not yet saved: one more put and delete for each match |
| how a batch is named | by the settler's mark, which begins at random | by the last instance asked. On paper, an old store could have that instance's range with other rows in it |
| reads | on the monitor's thread, about 1,024 for each task in a step. Only writes and the filter have a thread | every reader would become a state machine. With a cold disk this will not do: 1,024 reads of 100 µs are an epoch |
| deadlines that are not needed any more | left until their time | deleting them needs them in the instance's row, and so a second put |
| obligations whose windows have passed | a sweep reads two rows for each that is added. It is 16% of opening a hold | an index by last epoch doubles the settler's disk |
| the filter | one word for each digest, in the heap, at most 128 MiB | a call into RocksDB for every event costs microseconds |

Not built: events by digest with running totals, changes of states, large groups, and rules of `on epoch`. [A later entry](every-rule-durable.md) has the last two.

## Figures

`OpenHoldsBenchmark` runs an owner, a settler and their log on one thread, in virtual time, with two RocksDB stores, and checks every verdict. Keys are uniform, and the files were in the page cache.
Each column is **one run**, on three cores of a machine that was overloaded, and the last shared those with builds. Times are that thread's CPU; the whole process's is in brackets. Trust only large ratios.

| | 5 million, 100 an epoch | the same, with filters on the small levels | 30 million, 500 an epoch | the floor, by estimate |
| --- | --- | --- | --- | --- |
| opening a hold, both paths and the log | 10.7 µs (21) | 9.1 (20) | 8.7 (17) | 6 in all: three puts |
| an event that matches nothing; with none open | 0.78; 0.64 | 0.64; 0.33 | 1.15; 0.38 | 0.1 more: a digest and a miss of the cache |
| a capture of a random old hold | 104 (156) | 60 (107) | 132 (196) | 15: a seek, a get and two deletes |
| a deadline, with its evidence | 11.4 (16) | 7.6 (11) | 8.1 (12) | 2: they come in order |
| failover of the settler | 2.0 s | 0.4 s | 0.8 s, and 793 bytes between nodes | |
| failover of the owner | 2.4 s | 1.6 s | 3.1 s, 2 KB between nodes, and **120 MB from the log** | |
| disk for a hold, owner and settler, with their write-ahead logs | 59 and 37 bytes | 65 and 48 | 46 and 43 | 19 and 15 |
| live heap of all three | 75 MiB | 73 | 331 | |
| most memory beyond the heap, with both stores | 700 MiB | 690 | 830 | |
| bytes between nodes for a hold | 41 | 41 | 30, with newer codes. The lasting obligation is a key of 12 and a tag of about 5 | |

- Disk meets the goal of 100 bytes. 100 million holds were not run, for want of disk and time.
- The heap would not have met its goal: the pending set took 4 bytes for a hold, so 400 MB at the owner. [The log's shelf](bugs/h66-old-pending-epochs.md#the-shelf) has ended that, and most of the next cost.
- A capture is 4 to 9 times its floor. In the first run a third was the settler's seek, a seventh the owner's get, and most of the rest the pending set: one verdict expands, sweeps and packs its whole epoch, at both ends.
- An event that matches nothing misses the goal of 1.3 times. The likely cause is the 1% that pass the filter and cost a seek. That was not profiled.
- The first failover of an owner took 10 s at 2 million holds. Recovery looked for each next epoch from the start.

## 35 days in `backtest`

The trace has 1.5 million events in 30 million epochs, at three nodes, with skewed cards. Its rules are a response in 7 days, an absence for 30 and a count over 1. A separate script agreed with all 2,295,000 verdicts.

| | |
| --- | --- |
| one round of all monitors for each epoch that has an event | stopped unfinished after 70 s. A fifth went to trimming the journals in memory |
| epochs fed together, up to 1,024 events and batches | 85% after 100 s |
| and pending epochs compacted by declarations | **124 s** in all, so its gain showed only in the profile. The goal is 60 |

The profile is then flat. The largest items are the two sorted maps of changes and of the store in the heap, with 15% between them.

## How it was tested, and what that found

- `DurablePathTest` holds it against the oracle while monitors crash, and while stores are lost or put back.
- Three in four seeds of `simulate --core new` copy instances at an age of 1 to 3 epochs.
- Once, 350 random workloads of the whole language ran with an age of 1 and a fold at every match. The store gave 11,330 verdicts, and all outputs equalled those at the usual age.

The simulator found one wrong verdict. An owner with a local journal lost its disk, and asked again about epochs that its peers had been allowed to drop. They answered with gaps, so instances became `undecided`.
Such an owner now holds the journals back. The first test of that passed without the fix, since the peers answered from their indexes in memory.
