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
| leave out a partition or the control log too | its restore would drop verdicts and open instances, which the last whole backup can give again |

**Tests.** `BackupTest.aBackupNeedsNoJournalThatIsLostWithItsSite` and `.aPartialBackupIsMadeWhileAJournalIsAwayAndDisplacesNoWholeOne`. The second replaces the marked test, which only pinned.

**Cost.** `--keep N` can leave N whole backups and N partial ones. Earlier releases do not list partial backups, and delete their files.

**What this fix broke.** A model that tested it filled the backups' disk with partial ones, and `--keep 1` freed nothing, since only whole ones counted before a backup. All count now.
And if a write fails while there are more than `--keep`, the partial ones go, as long as the newest whole one is sound. `BackupTest.partialBackupsGiveWayOnceNothingMoreCanBeWritten` shows it.
