# A slow clock deleted verdicts, and lost pages

Found by a model that tested the clients after a4497286.

**How it showed.** A replica fetched its archive while its clock was eight days behind. Once that was mended, it deleted 18,000 of 30,000 fresh verdicts. An alerter whose clock was six minutes behind paged nobody, and looked healthy.

**Cause.** Files are dated by the machine's clock. Alertmanager takes an alert that has already ended by its own clock, and tells nobody.

**Fix.** While a process's clock is minutes behind its peers', it dates its files of verdicts by their time. The alerter moves each alert's times by the difference that the `Date` of Alertmanager's answers shows, and sends again when that changes.

**Tests.** `VerdictExpiryTest`, `AlertmanagersTest`.

## A kill just after a file was written (K33)

That fix looked over the archive once a second, and dated files again. By reading, a process that was killed before the next look, and started with its clock mended, kept the false dates.

**Fix.** A file gets its date before it becomes part of the archive: before the snapshot that names it is saved, or before a fetched copy is moved in. The date is the later of the process's time and its peers'. A chunk that no saved snapshot names never expires, and is written anew after a crash.
If no peer has been heard, the file is marked as undated, and retention dates it when it comes to it. The search of the folder and its two thresholds are gone.

| option, weighed by reading | why not |
| --- | --- |
| date a file by the epochs in it | A verdict can be logged a month after its epoch, and epochs that count from 0 are no times |
| have the leader put its time in each block | One slow leader would then spoil all three copies |
| save which files have been looked at | It is one more stored format, and keeps the search |

**Tests.** `PartitionTest.noChunkExpiresByTheMachinesDate` and `oneThatHasNoDateIsKeptUntilItHasGotOneAndThatHasExpired`, `ArchiveTest.aFetchedChunkHasItsDateBeforeItIsPartOfTheArchive`, and `VerdictExpiryTest`, whose test of the search went with it.

**Cost.** One system call for each file, if there is a retention by days. A file's age counts from its seal, and an undated one may be kept for twice the retention. While its clock is slow, a process deletes later.

**What is left.** Files that were written with no such retention have the machine's date, as do those of a restore.
