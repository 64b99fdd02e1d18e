# Rare faults of storage

Earlier entries each left a case open, most of which take several faults at once. A model went through them after e2d2d397. "Not tried" means that no fix was built. A test in brackets is marked as expected to fail.
The open cases that lose data have since become [stated assumptions](what-storage-must-assume.md).

| id | what happens | outcome | test |
| --- | --- | --- | --- |
| W51-rest | A process dies between a failed sync and the rewrite | [Fixed](bugs/w51-a-failed-sync.md). A folder's failed sync was tried, and lost nothing | `SalvageTest` |
| store-unchecked | Damage gathers in followers' state stores | [Fixed](bugs/nobody-checked-a-followers-store.md) | `ReplicatedStateStoreTest` |
| H46-rest | A leader's snapshot is damaged, one follower needs it, and the other is away | [Fixed](bugs/h46-a-damaged-snapshot-kept-a-follower-behind.md) for snapshots of up to 256 KiB. Open for larger ones, where a second copy would double the writes | `TooManyFaultsTest`, and for larger ones (`TooManyFaultsTest`) |
| give-up-on-dead | A dead replica is given up while another has an old disk | Open. No fix is possible: [all copies are gone](#when-all-copies-are-gone) | (`RecoveryBarrierTest`) |
| move-on-two | A replica is moved, and another disk is old before it has caught up | [Fixed](moving-replicas.md#handing-over-first), after [halting had failed](#attempts-that-failed) | `RecoveryBarrierTest` |
| unnoticed-journal-loss, local-journal | Every copy of a journal loses epochs that the verdict log has not heard of | Open. No fix is possible: all copies are gone | (`TooManyFaultsTest`) |
| local-journal | A replaced machine whose clock stands still goes on acknowledging | [Fixed](bugs/w5-replaced-machine-wakes-up.md). It asks the log before each answer | `ReplacedLocalJournalTest` |
| judged-twice | The control log, a partition and the journals are lost together, and ledgers send again | Open. No fix is possible: all copies are gone. A cut by the clock would drop a backlog that was never judged | (`AcceptedLossTest`) |
| accepted-cut | `accept-loss` of a partition drops an instance whose deadline is far away | Open. In general no fix is possible, since only the lost copies knew whether it had its verdict. [Keeping those of the copy open](#attempts-that-failed) halted their nodes | (`AcceptedLossTest`) |
| lost-checkpoint | An old instance is `undecided` though its trigger is sent again | [Fixed](bugs/w52-a-lost-site.md#an-instance-whose-checkpoint-was-lost). It now is only if it needs epochs that other nodes have trimmed | `LostJournalTest` |
| W57-rest | `accept-loss` gives up the sound parts of a damaged chunk or list | [Fixed](bugs/w57-a-torn-copy.md#a-list-that-no-replica-has) for a list whose files are all sound. Open for the rest, since nothing proves that the remains are of this history | `TooManyFaultsTest`, and for the rest (`ArchiveTest`) |
| W43-rest | A folder mixes files of two histories that happen to follow on | [Fixed](bugs/w43-a-folder-that-mixed-two-copies.md) for the log's files, and later for a snapshot | `TooManyFaultsTest` |
| one-commit | A build that misreads the last entry takes over within a round trip | [Fixed](bugs/a-successor-of-another-build-replaced-a-verdict.md) | `TooManyFaultsTest` |
| U10, log-snapshot | The log's machines are put back, and no other process that knew better is in reach | Open. [No fix is possible](bugs/u10-roll-call.md#what-no-process-can-tell) | (`RestoreTest`) |
| undone | A partition is resumed from memory and cut off | Open, not tried again. The same proof covers it | (`RestoreTest`) |
| two-clusters | The old cluster runs beside a restored one | [Fixed](bugs/a-restore-missed-a-cluster-that-had-moved.md) if it had only moved. Open if `--gone` is untrue or it is started again, since [it then sees what it would with no restore](backups.md#what-a-restore-cannot-know) | `BackupTest`, and for the rest (`TwoClustersTest`) |
| W52 | Four partitions that share four processes cannot be spread over three sites | Open. No placement of whole processes can do it, and [seating them anew](#attempts-that-failed) changes the roster | (`MovesTest`) |
| H26-rest | Over 64 MiB or 16,384 entries are written during each restart of a replica | [Fixed](bugs/h26-a-replica-fetched-snapshots-for-ever.md) mostly for the bytes, which may now take a quarter of the free space: on busy cores its test once saw two snapshots, so it is marked as a race. The entries would have to come by thousands a second | `TooManyFaultsTest` |
| slow-leader | A leader that spins keeps the lead for a minute, and with syncs of 1 s an election takes 19 s | The first is [fixed](bugs/h34-a-spinning-leader-was-never-deposed.md), and the second was not tried. A disk that is slow only for large writes is [fixed](bugs/p49-a-slow-disk-kept-the-lead.md) | `SpinningLeaderTest` |
| backup-hold | A backup's hold of 2 s may not cover four rounds to hundreds of leaders | Tried, and not reproduced. With 27 idle processes on three cores, three backups of three succeeded at the first attempt. Hundreds were not tried | none |
| cut MANIFEST | RocksDB opens an earlier state of a store, and deletes its later files | Tried, and not reproduced. With its last 100 bytes cut off, a replicated store came back with every row. A local one began empty, as when it is lost | `ReplicatedStateStoreTest` |

## Attempts that failed

**move-on-two.** A moved replica answered at no gate until it had applied an entry. With an old disk at a second seat, the group then halted and lost nothing. With one sound seat restarted, it went on.
But with both restarted on sound disks it elected nobody in 60 s, and nothing would have ended that. Once the old process is shut out, a seat with a sound disk looks the same as one that has lost what only those two had.
So a fix must have the old process hand over first, which [came later](moving-replicas.md#handing-over-first).

**accepted-cut.** The partition kept the instances that its copy had open, and went on from the cut. The marked test then passed, but four others halted a node for good: the copy also had instances open that had long been decided, and whose epochs were trimmed.
Only an owner could tell the two kinds apart, and nothing carried its open instances to the log. [That came later](instances-that-outlive-their-partition.md).

**W52.** Any two of the four processes share a partition, and in three sites two of them share a site. Seating all four partitions on the same three processes could be spread, but gave another roster, which is in the control log and in every data folder's digest.
A change of a group's members was not built.

## When all copies are gone

Take two runs that are the same up to some entry. In the first, that entry is saved, and then every disk that has it, or has heard of it, loses it. In the second it was never sent.
Every process is then in the same state in both, and must go on in the second. So it goes on in the first. More copies or witnesses only raise the number of faults that this takes.

## Fault runs after the later fixes

These ran once each, with the seed 105175 and four cores, after the fixes of `move`, snapshots, labels, surviving copies and restores.

| scenario | result |
| --- | --- |
| `move` | held. No ledger waited over 1.0 s for an acknowledgement |
| `backup` | held |
| `amnesia` | held |
| `site-lost` | **failed** `undecided-in-time` and `on-time-again`, for 17 verdicts of the cluster's first epochs. They took up to 5.4 s where 5 are allowed, 30 s before the first fault, while 18 processes kept the cores 100% busy. No verdict was wrong or missing. [Leads were handed back just then](checking-restores-moves-and-survivors.md#the-late-start-of-site-lost). The run was not repeated |

An earlier start of `move` had by mistake one core for its eight processes. It never became healthy enough to make its move, and was stopped.
No scenario has a surviving copy, or a change of the rules between a backup and its restore. Only the tests cover those.
