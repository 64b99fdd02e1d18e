# The state store on real processes

## The problem

The [durable path](the-durable-path.md) ran only on a store in the heap. A cluster could not use it: followers had no copy, so a failover after trimming would have lost instances.
[journal/mechanisms/durable-path.md](mechanisms/durable-path.md) says what was built, and has the figures.

## Choices

| question | chosen | left, and why |
| --- | --- | --- |
| the store's log | the journal. RocksDB writes none, and flushes all tables at once | its own log would write and sync every commit a second time |
| who applies commits | a thread of each replica, which reads them back from the log | Ratis's applier would hold up batches. A queue in the heap has no bound on a slow follower |
| naming a commit | a number and a nonce, chained | Raft's term and index start again after a loss, so a store from another history would pass for an old one |
| the commit that a snapshot names | the last that was flushed | the latest, which was written first. Every restart would have seemed to lack it until the log was replayed, and fetched the store |
| a replica with no store | follows and votes, but hands on the lead | making the store part of the snapshot would keep it from the log for the whole of a fetch |
| a local journal | carries commits too | writing straight to RocksDB is cheaper, but nothing would show a store that is ahead of its journal |
| long look-backs | an index of the journal, which is still kept | trimming under them. The starts of new rules assume that journals hold the longest look-back of any event, and those starts are logged |
| a gap or `restate`, for stored states | the settler reads all its rows about states | telling the owner once, as for gaps. It could not tell which rows had already heard of it through their past |
| obligations with no last epoch | a row for each release, until it is acknowledged | releases in the heap were lost with a session |

## What the runs found

Each figure is from one run of `bench days` on four nodes, with five cores of a machine that was busy.

| found | how | mend, and its gain |
| --- | --- | --- |
| a long look-back scanned the journal for each batch that the index in the heap could not serve | by reading | the `EVENTS` table. A successor now does under 5,000 units of work where its journal has 20,000 events |
| 60% of a busy owner's time went to decoding its journal | a profile. Several readers took turns, and one decoded command was kept | keeping six decoded commands left 36%, since only one fitted the bound. Keeping their bytes, and decoding one epoch, took it off the top of the profile |
| 65% of a settler's time went to one sorted map of changes | a profile | a hash table by digest, sorted on the store's thread. Not timed by itself |
| a row for each deadline | counting rows | a bitmap for 64. The owner's store went from about 58 to 46 bytes an instance, though the two runs differed in size too |
| whole events in both indexes: 359 MB for 2 million holds | the run | none where no field is read. Not measured afterwards |
| a third of an owner's time at deadlines went to coding evidence | a profile. Each trigger was compared with 128 others | hashes first. Not timed by itself |
| **20 million holds stopped at 15.6** | starting outran copying. The owner's heap filled, its pauses cost it the lead every 35 s, the log filled, and each successor copied nothing until it had recovered everything | a backlog waits for the copying, and copying goes on during recovery. The next run had no election but the planned ones while it was watched, and ended right |
| verdicts 503 and 522 ms late in the simulator | the heap let go after three commits, answered or not | it lets go on the answer |
| a verdict 1.6 s late in the simulator | the index answered a window that had ended, found nothing, and sent nothing | it sends that silence |
| a test hung at its first commit | most likely the leader counted as unfit until its store's thread had started, and handed over | only a known problem or a lag makes it unfit |

The first test of the backlog passed without its fix, since another bound held in virtual time. It now slows the store down, and fails without it.

## What was not shown

- **100 million holds.** They would take about 35 minutes to feed on these cores, and over 25 GB with three replicas.
- **Processor time against an empty cluster.** The full one took 92 µs an event in all its processes, and the empty one 178, but that one's JVMs were still compiling. Monitors' threads took 11 and 12% of a core.
  At 11,000 events a second the fixed costs hide any difference. It needs a higher rate and equally warm processes.
- **A cold disk, a full disk under a store, and a ledger that is silent for a day.**
- **Hot keys in long counts.** With a third of 1.5 million holds on 20 accounts and the velocity rules, `backtest` had a tenth of its verdicts after 100 s, and was stopped. Over half of the time went to reading their matches.
  Running totals would mend it. They need the planner to say that a slot is read only as one total.
- `simulate --core new --mode healthy --seed 7398` gave a verdict after 505 ms. The cause was [not the store](rounds-and-thin-flows.md), and is mended.
