# Rare faults of storage

Earlier entries each left a case open, most of which take several faults at once. A model went through them after e2d2d397. "Not tried" means that no fix was built. A test in brackets is marked as expected to fail.

| id | what happens | outcome | test |
| --- | --- | --- | --- |
| W51-rest | A process dies between a failed sync and the rewrite | [Fixed](bugs/w51-a-failed-sync.md). A folder's failed sync is still only tried again | `SalvageTest` |
| store-unchecked | Damage gathers in followers' state stores | [Fixed](bugs/nobody-checked-a-followers-store.md) | `ReplicatedStateStoreTest` |
| H46-rest | A leader's snapshot is damaged, one follower needs it, and the other is away | [Fixed](bugs/h46-a-damaged-snapshot-kept-a-follower-behind.md) for snapshots of up to 256 KiB. Open for larger ones, where a second copy would double the writes | `TooManyFaultsTest`; none for larger ones |
| give-up-on-dead | A dead replica is given up while another has an old disk | Open. No fix is possible: [all copies are gone](#when-all-copies-are-gone) | (`RecoveryBarrierTest`) |
| move-on-two | A replica is moved, and another disk is old before it has caught up | Open, not tried. It needs a fourth seat during a move, and the gate is built for three | (`RecoveryBarrierTest`) |
| unnoticed-journal-loss, local-journal | Every copy of a journal loses epochs that the verdict log has not heard of | Open. No fix is possible: all copies are gone | (`TooManyFaultsTest`) |
| local-journal | A replaced machine whose clock stands still goes on acknowledging | Open, not tried. It would have to ask another process before each answer, which is what a local journal is chosen to avoid | none |
| judged-twice | The control log, a partition and the journals are lost together, and ledgers send again | Open. No fix is possible: all copies are gone. A cut by the clock would drop a backlog that was never judged | (`AcceptedLossTest`) |
| accepted-cut | `accept-loss` of a partition drops an instance whose deadline is far away | Open. In general no fix is possible, since only the lost copies knew whether it had its verdict. Judging again those that could not yet have been decided was not tried | (`AcceptedLossTest`) |
| lost-checkpoint | An old instance is `undecided` though its trigger is sent again | Open. No fix is possible where it needs epochs that other nodes have trimmed. Deciding the others was not tried | `LostJournalTest` expects it |
| W57-rest | `accept-loss` gives up the sound parts of a damaged chunk or list | Open, not tried. They stay on the disk. The replicas would have to agree on what is salvaged while they have no leader | (`ArchiveTest`) |
| W43-rest | A folder mixes files of two histories that happen to follow on | Open, not tried. Each file would have to name the checksum of the one before, in a format that is Ratis's | (`TooManyFaultsTest`) |
| one-commit | A build that misreads the last entry takes over within a round trip | Open, not tried again. Waiting for the second commit mends it, but [took the longest wait across sites from 0.48 s to 0.69](losing-a-site.md#runs), which breaks G1 with no fault | (`LastEntryTest`) |
| U10, log-snapshot | The log's machines are put back, and no other process that knew better is in reach | Open. [No fix is possible](bugs/u10-roll-call.md#what-no-process-can-tell) | none |
| undone | A partition is resumed from memory and cut off | Open, not tried again. The same proof covers it | (`RestoreTest`) |
| two-clusters | The old cluster runs beside a restored one | [Fixed](bugs/a-restore-missed-a-cluster-that-had-moved.md) if it had only moved. Open if `--gone` is untrue or it is started again, since [it then sees what it would with no restore](backups.md#what-a-restore-cannot-know) | `BackupTest`; none for the rest |
| W52 | Four partitions that share four processes cannot be spread over three sites | Open, not tried. `move` would have to move single seats | (`MovesTest`) |
| H26-rest | Over 64 MiB or 16,384 entries are written during each restart of a replica | Not tried, nor reproduced | none |
| slow-leader | A leader that spins keeps the lead for a minute, and with syncs of 1 s an election takes 19 s | Open, not tried. A disk that is slow only for large writes is [fixed](bugs/p49-a-slow-disk-kept-the-lead.md) | `StallTest` expects the minute |
| backup-hold | A backup's hold of 2 s may not cover four rounds to hundreds of leaders | Tried, and not reproduced. With 27 idle processes on three cores, three backups of three succeeded at the first attempt. Hundreds were not tried | none |
| cut MANIFEST | RocksDB opens an earlier state of a store, and deletes its later files | Not tried. By reading, that store counts as older than its journal, and is fetched again | none |

## When all copies are gone

Take two runs that are the same up to some entry. In the first, that entry is saved, and then every disk that has it, or has heard of it, loses it. In the second it was never sent.
Every process is then in the same state in both, and must go on in the second. So it goes on in the first. More copies or witnesses only raise the number of faults that this takes.
