# What storage must assume

The README listed some losses as bugs that no design could avoid. Each is now [an assumption](../docs/promises.md#what-is-assumed). Most proofs give two runs that leave the same state in every process that still counts, and that need different answers.
They show that the promise cannot be kept without the assumption. They do not show that Obligo loses as little as it might once the assumption fails; where it does not, that is said, and the README lists a known issue. The tests that show each case stay marked as expected to fail.

## Two bad disks

A set of three must go on while one replica is away, as [the manual promises](../docs/faults.md). So let C be away from some moment on.

1. A and B save an entry, which is acknowledged. Before any other process hears of it, both disks go back to that moment.
2. The entry is never sent, and A and B only restart.

Every process has the same state in both. It must go on in the second, so it does in the first, and the entry is lost in silence. A disk that is replaced or given up counts like one that went back, since the set has been told to do without what it held. A disk that lies about a sync goes back at a power cut.
With a local journal one disk does it. To tell a witness before each acknowledgement is to keep a further copy, or a mark of one, and the same two runs then take one more disk.

Tests: `RecoveryBarrierTest` (`give-up-on-dead`, `two-bad-disks`), `TooManyFaultsTest` (`unnoticed-journal-loss`).

## A site with most of the copies

A set that has two of its three seats in one site must go on while the third is away. Then all that holds a new entry is in that site. If the site is destroyed, no process elsewhere can tell that run from one in which the entry had other content. So nobody can give its verdicts, or serve them again.
With fewer than three sites, some site has two seats. `--journal replicated` chooses that on purpose, to acknowledge without waiting for another site. What a surviving copy does have [is judged](bugs/a-surviving-copy-stranded-its-unsealed-events.md#all-that-it-has), but for [one case](bugs/a-surviving-copy-stranded-its-unsealed-events.md#still-open).

That `move` [cannot spread every old log](bugs/w52-a-lost-site.md#still-open) over three sites is not covered by this, and stays a known issue.

## All copies are gone

Let an instance be decidable from the saved events, and let all three copies of its partition be lost, with its owner's memory.

1. Its verdict was logged, and read, just before.
2. It was not yet logged.

Nothing that is left differs. To log it repeats a verdict in the first run, and not to log it leaves one missing in the second. So exactly one verdict (V4, V5) cannot be kept. `accept-loss` chooses to leave some out, below a cut.
The cut must lie above all that may have been judged. If the control log and the journals are lost too, [another partition stands in for them](bugs/k28-a-cut-from-another-partition.md). With none left, nothing bounds this. A ledger that sends an epoch then is either repeating one that was judged, or sending a backlog that was not, and any cut is wrong for one of them.

**Not the least.** Three things are given up.

| what | must it be? |
| --- | --- |
| instances that the saved events decide by the time of `accept-loss`, of epochs that were granted | yes, unless a process still remembers how far the partition had come. It may have logged its whole grant, which reaches 5 s ahead, while it was cut off from the control log |
| some instances that the saved events do not yet decide | no, they had no verdict. Long-lived ones [are kept](instances-that-outlive-their-partition.md), and that page says which are not |
| the sound parts of a file of verdicts that every replica has damaged | no, and [most are served](bugs/w57-a-torn-copy.md#the-sound-blocks-of-a-damaged-chunk-k32). Nothing ties those of a copy that is cut short to this history |

Tests: `AcceptedLossTest` (`judged-twice`), `ArchiveTest` (`W57-rest`).

## The old cluster after a restore

A restore must work when no old machine can be reached, which is what it is for. So it changes nothing on them.

1. The old machines lose power, a backup is restored elsewhere, and the old machines start again.
2. They lose power, and start again.

They see the same, and must go on in the second (S2). So they do in the first. An outside arbiter would be one more machine, whose loss stops either the restore or every start.

For snapshots of memory, a partition must serve its verdicts while the control log is out of reach (V10, G6). A partition that is resumed after a restore, and cut off, has the same state and clocks as one that was cut off at the moment of the snapshot. So it serves the same verdicts.
To ask more machines before each read only [enlarges the set](bugs/u10-roll-call.md#what-no-process-can-tell) that must be resumed.

Tests: `TwoClustersTest`, `RestoreTest` (`U10`, `undone`).

## Later changes of the rules

Two clusters that are equal up to a backup, and change a rule at different epochs afterwards, need different restores. If no record of the change is left, [the restore has the same input](bugs/a-rule-started-where-its-triggers-were-passed-over.md#restore-rules-since-fixed) for both.

`restore` [reads every kind of record](rules-after-a-restore.md#the-partitions-as-witnesses) that is kept.

## A release that misreads the log

After an upgrade, only the new release runs. Any check of its reading is its own code, so no design is safe against every defect in it: it may misread a stored verdict, or skip the check. That it reads the log rightly is therefore an assumption (B7), which the stored samples test.

The checksums of a partition's output are a second line, and stop a replica that reads otherwise. [A majority has them](bugs/a-successor-of-another-build-replaced-a-verdict.md#the-second-commit-came-back) before a verdict is served, so only a release whose check is broken too gets past.

Tests: `LastEntryTest`, `TooManyFaultsTest`.

## A backup without a majority

A backup holds all that was acknowledged or logged before it (B1). Let only C answer.

1. A and B have committed an entry without C.
2. They have not.

C gives the same in both, so no backup that is made from it is whole in the first. The same holds if B answers too, but has restarted and cannot yet rule out that its disk is old.
This loses nothing: the command fails, and earlier backups stay. [A backup without the log was built](bugs/no-backup-without-every-leader.md#the-verdict-log-or-the-control-log-has-no-leader), and restored fewer verdicts than an older whole one.

Tests: `LeaderlessBackupTest`, `BackupTest` (`backup`).
