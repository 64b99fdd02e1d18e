# No backup without every leader

Found by the model that built backups.

**How it showed.** While one journal had no leader, `backup` saved nothing. After `lose-site` that lasted until the site was replaced, though the cluster had only two copies of its log meanwhile.

**Cause.** It required an image of every replica set.

**Fix.** A journal that the control log's leader knows to be lost with its site needs no image, and the backup is whole. If a journal is only away, the usual six attempts wait for it, and then the rest is saved as a partial backup.
A restore of that is a cluster that has lost this journal, which it already finds out and copes with.

No backup can be whole then, since acknowledged events are only on disks that cannot be reached. So the command still exits with 1, `restore` takes a partial backup only by name, and `--keep` counts it only against other partial ones.

| option, not built | why not |
| --- | --- |
| that journal's image from the last backup | it may be from before a restore, and so of another history |
| the image of a replica that still answers | it may lack acknowledged events, or hold ones that were never committed |

**Tests.** `BackupTest.aBackupNeedsNoJournalThatIsLostWithItsSite` and `.aPartialBackupIsMadeWhileAJournalIsAwayAndDisplacesNoWholeOne`. The second replaces the marked test, which only pinned.
`LeaderlessBackupTest` is expected to fail, since nothing is saved while the log has no leader.

**Cost.** `--keep N` can leave N whole backups and N partial ones. Earlier releases do not list partial backups, and delete their files.

**What this fix broke.** A model that tested it filled the backups' disk with partial ones, and `--keep 1` freed nothing, since only whole ones counted before a backup. All count now.
And if a write fails while there are more than `--keep`, the partial ones go, as long as the newest whole one is sound. `BackupTest.partialBackupsGiveWayOnceNothingMoreCanBeWritten` shows it.

## The verdict log or the control log has no leader

`BackupTest.aBackupIsMadeWhileTheLogHasNoLeader` is marked for it, and the manual states it as [a limit](../what-storage-must-assume.md#a-backup-without-a-majority).

No whole backup is possible while two of a log's three replicas are away. The last verdicts or the last change may have been committed by those two alone, and the third cannot tell.

**What was tried.** A partial backup was allowed to lack these logs too. With two of the log's three processes stopped, it saved the three journals, and its restore halted until `accept-loss`. Of the trace's 2,400 verdicts it then gave 1,600, all right.
It lacked the 416 that had been logged and the 384 that were open, which is all of the events before the backup. An earlier whole backup gives all 2,400 once the ledgers send again. Under `--keep`, such backups would also push out partial ones that do hold verdicts. So it was taken back.
