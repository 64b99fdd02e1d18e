# W108: a restore went unnoticed

**Found by** a model that tested sources at e2d2d397. One slow clock, or folders put back with `rsync`, turned `met` into `broken`.

**Cause.** A copy was dated by the process's unchecked clock, and known by a file that never changed.

**Fix.** The file `origin` names its own inode and birth, and is made anew at each start. A copy stays undated until another clock has been heard.

**Cost and limits.** Whole disks that are put back still look like a power cut; [no process can tell](../seals-that-were-guesses.md#what-no-process-can-tell).

**Test.** `FolderOriginTest`, `AgreedClockTest`.
