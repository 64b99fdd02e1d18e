# Storage

These notes describe commit `718aee42`. The [manual](../../README.md#the-manual) describes the present.

Each journal, each partition of the verdict log and the [control log](control-log.md) is a Raft group on Apache Ratis, with three seats (one, for
`journal: local`). Ratis elects the leader, writes the log and decides what is committed. Its messages travel on
Obligo's own links, and a replica hears only the other members of its group.

## What is on disk

```
journal-N/ or partition-N/     N is the participant's number. The control log's folder is control/
  snapshot                     where the log begins; checksummed
  raft/ID/current/log_*        the log, in files of 1 MiB; each entry is checksummed
  sealed/log_*                 the older files of a journal that has over 32,768 entries
  held/log_*                   second links to the log's files, only while the replica starts
  archive/FIRST.chunk          a partition's verdicts, in files of up to about 16 MiB; each block is checksummed
  archive/LAST.listN           the names and checksums of 256 chunks, or of 256 lists of level N - 1
  index/                       a summary of each chunk and list. It may be deleted, and is then made anew
  shelf/NUMBER-CRC.shelf       a partition's old open instances; each block is checksummed
  state/                       a journal's state store, if a rule needs one; state-*/ are copies on their way
  damaged/                     what was last found damaged. Nothing reads it, and it may be deleted
  lost/                        what is left of chunks and lists whose loss was accepted. Nothing reads it either
```

A **journal** is its log. An epoch goes once the monitor has released it *and* it is older than the retention, 6,000
epochs by default. A resend of an epoch that has gone is refused.

A [source's](../../docs/sources.md) journal also holds its posts. It is not trimmed past one whose epochs are open or whose ids are remembered, since a new leader reads those again.

Ratis keeps a record in the heap for each of its entries. So if a journal grows beyond 32,768, as it does while a ledger is silent, each replica moves its
oldest committed files to `sealed/` and has Ratis forget them. They are still its log: they are read, sent to followers, checked at a start and trimmed like the rest.
What stays in the heap is about 300 bytes for each file.
If a replica has less than 50 MiB of the [share for journals](limits-and-heap.md#the-heap), its files and that number of entries are smaller, down to a quarter.

A **partition** applies its log to the state machine and writes the verdicts to its archive. At each snapshot it seals a
chunk and drops the log up to the snapshot before. The archive keeps as much as [`verdict_retention_mib`](../../docs/configuration.md) and `verdict_retention_days` allow.
A restart applies the log since the snapshot before anybody leads, so one is taken after 2 MiB of log or 4,096 entries, if the chunk is not full first, and the shelves have not written 16 MiB.

A snapshot also names the files of the [shelves](verdict-records.md#the-shelf), which are synced with it. A file is deleted once neither of the last two snapshots names it. A follower fetches those that it lacks.

A snapshot names the newest chunks with their checksums. Once there are 256, they move to a **list**, a file that it names in their place, and so on for 256 lists.
So a snapshot and the heap hold at most 255 names for each level, and three levels cover 16 million chunks. A list never changes, is read when a chunk beneath it is,
and is synced, fetched, checked, mended and dropped like a chunk.

Each block of verdicts has a **history id**, a digest of the block, of a random number that its leader drew, and of the id before it. A cursor carries it.
That is how a cursor from another cluster, or from
before a restore, is told from a good one. A replica refuses one only after its leader has confirmed that it has caught up.

Each command also carries the leader's checksum of all the verdicts so far, and of what the state machine rejected. A replica that has come to another
checksum reads the log otherwise than it was read, and its process stops. A leader follows each entry that gave verdicts with an empty one at once, and a new leader does the same for what it finds.
It serves a verdict once that checksum is on its own disk, so a verdict waits for one commit and one sync. Another build comes only with a restart, and [the gate](#the-gate) then elects nobody who lacks that entry.

A replica that needs entries which its leader has dropped fetches the snapshot, and only the chunks and lists that it lacks.
The leader then keeps its log from that snapshot on until the replica is level with it, however many more snapshots it takes. It gives that up beyond 64 MiB
or 16,384 entries, or if its disk is short of room, and the replica then fetches a later snapshot.

## The index of a partition

Each replica summarizes every sealed chunk, on a thread of its own: the epochs of each kind of verdict, and a Bloom filter of the rules, instances and trigger fields of the broken and undecided ones.
A list's summary has the epochs of all beneath it. Reads with `since`, `until` or `only`, and `find`, `explain` and the console, pass over what the summaries rule out.

Summaries are checksummed, but not synced, copied or backed up. One that is missing or damaged rules nothing out, and is made anew. They take two bytes for each field of an unmet trigger, which retention does not count.

| from a log of a billion verdicts | takes |
| --- | --- |
| the first line of an hour near its end, over HTTP | 0.02 to 0.14 s |
| the same by `./obligo verdicts`, nearly all of it the start of its JVM | 0.82 to 1.0 s |
| `find` of a broken sale of any age, over HTTP | 2.0 to 2.2 s, of which two are the search of a long journal |
| to index all of it after an upgrade, on three replicas at once | 7.5 s, and 0.3 MB each |

That log had one partition of 992 MiB in the page cache: twelve hours of four million sales under 250 rules, with one sale in a thousand unpaid. The cluster and the client shared three cores of a busy AMD EPYC.

## Answers

Every answer to a ledger leaves only after a follower has accepted an append that was sent after the request came, and after all that the answer speaks of
is committed. So a leader that has been cut off answers nothing. A refusal or a position writes no entry.
A read of the verdict log that does not follow finds its end by committing an empty entry.
Requests about the rules, the confirmation of an [added event](../../docs/changing-rules.md#adding-an-event), `find` and `explain` also wait until the lead is confirmed.

A follower hears of a commit with the next entry or heartbeat, up to 300 ms later. The leader has verdicts first.

## Leaders

A follower that hears nothing for 650 ms (750 for the higher seat) stands for election, if the other follower misses the leader too.
A leader steps down when it hears no majority, or commits nothing for 3 s while commands wait. Time in which it is computing on an entry does not count, for up to a minute.

After a start, the others leave the first election to seat 0 for up to 6 s, if its log is behind nobody's and while it answers. From a stand-in, seat 0 takes the lead back once it has kept up for 5 s.
A stand-in whose monitor is working through a backlog, its own or that of a node which asks it, keeps the lead until 3 s after that, or until it has led for a minute.

## Slow disks

Each process syncs a byte of its `lock` file about once a second. Its disk is **slow** while the median of the last seven syncs is 100 ms or more, and for twenty syncs after that, or while one has hung for 10 s.
A leader on a slow disk hands the lead to a replica with a sound one, and does not get it back meanwhile. `status` names the process. With two slow disks in a group, its verdicts are late.

While its own disk is slow, and for a minute after a vote has come late, a replica waits up to 20 s longer for votes, followers and commits. So a group of slow disks still elects a leader, though not within the usual second or two.

## The gate

A replica cannot tell that its disk is old. So at every start it asks both others for their term and last entry, and
takes no part until both have answered. Then it never votes in a term up to theirs, never follows an earlier one, and
backs no candidate, itself included, whose log is behind theirs. It serves no reader until it has caught up.

Nothing acknowledged is lost if **one disk of the three** is lost, rolled back or damaged at a time: a second may
fail once the first has caught up. All three may crash or lose power at once.

The price: with one member dead, a second that restarts waits at the gate, and the group stops, unless it still has its [floor](../a-floor-in-memory.md) or has left a [pledge](../bugs/p6-one-dead-and-one-restart.md) with the third. `status` and a ledger's 503 then name both. If the dead one was [lost with its site](../../docs/runbook.md#a-site-is-lost), `lose-site` ends the wait for good. Otherwise there are three ways on.

| do this | risk |
| --- | --- |
| start the dead member again | none |
| start it elsewhere with an empty disk (`./obligo replace`) | that is the one disk that may be lost |
| tell the waiting process to give up on it (`POST /v1/processes/NAME/lost`) | the same |

With either of the last two, what was saved can be lost if the member that restarted also has an old disk.

## Backups

A [backup](../../docs/backups.md) takes one image of each group from its leader: the snapshot, the files that it names, the state store, and the log up to a committed entry, its **cut**.
Together they are a state in which the cluster could have crashed, so a restore needs no recovery of its own. Every leader takes each step before any takes the next.

| step | each leader |
| --- | --- |
| begin | stops saving snapshots and trimming, and links the files of its state store |
| hold | holds back the commands that rest on other groups: checkpoints, releases and commits of stores, and all of the control log's. Batches and verdicts go on |
| cut the partitions, then the journals | commits an empty entry. So the journals have every event that a verdict rests on |
| release | cuts the control log, and ends the hold. A hold ends by itself after 2 s, and the backup then begins again |
| pin | makes second links to its files, in `pins/` in its process's folder, and trims again |

Each file is checked against its own checksums as it is sent. Pins go when the backup ends, after a minute without word from it, when less than `min_free_disk_mib` is free, and at every start.

## Damage and full disks

| what happens | what the replica does |
| --- | --- |
| a log file is torn, corrupted or missing | keeps the entries before that place, sets the rest aside, and catches up. Damage only to entries that the snapshot has replaced costs nothing |
| a file cannot be read, or an entry is of [another format](../../docs/formats.md) | sets nothing aside. It tries again in the first case, and its process stops in the second |
| the snapshot is damaged | when it starts, sets everything aside and rejoins empty. If it leads, and a follower asks for the snapshot, it leaves the lead to another until it has saved the next |
| a chunk or a list is damaged, missing or unreadable | fetches another replica's copy. If it gets none, it follows and votes but neither leads nor serves, and `status` says so. So a group halts if no replica has the file. `accept-loss` then puts a note in its place, once both other replicas have answered that they lack it, and moves what is left of it to `lost/`. It checks every chunk's length at a start, and one chunk's content every 10 s, with the lists above it. Retention waits for a list that it needs |
| a file of a shelf is damaged, missing or unreadable | fetches another replica's copy before it starts, and starts again if it finds one while it runs. It checks all at a start, and one every 10 s. If both others have moved on to newer files, it sets everything aside and rejoins empty. Otherwise it waits, and logs why |
| less is free than `min_free_disk_mib`, which is 256 | hands the lead to a replica with room. Unless the leader and a follower that answers both have room, a journal refuses new events for now, though epochs can still be ended; monitoring and purging go on |
| a partition's leader, or every follower that answers, has under 24 MiB free | its hub takes no more records, so verdicts wait. It still leads and serves. Between that and the reserve, it [takes them slowly](../bugs/journals-and-the-log-waited-for-each-other.md) |
| a follower has under 16 MiB free | it is sent no entries, and stays up. It catches up when there is room, or from a snapshot once the leader has trimmed its log |
| a term is slow to be written | waits, and meanwhile neither votes nor follows |
| a write or a sync fails, of an entry or of a term | stops, and starts again through the gate once the disk works and has 4 MiB free. Every start writes the log's open file anew, since a second sync would skip what the first failed to write |

A lone replica has nobody to catch up from. Its position goes back to what is intact, and its ledger sends the rest again.
Its snapshot holds a checkpoint, from which the monitor goes back to the oldest epoch that is kept.
