# A killed `pack` lost restored data

Suspected by a model that read the code at e2d2d397.

**How it showed.** After a restore, `pack` was killed half-way. The next `pack` lacked the folders of some processes, and exited with 0.

**Cause.** Each folder was deleted as soon as it had been moved, and a missing one was taken for one that an earlier pack had delivered. Across disks, the copy's names were not synced first.

**Fix.** All folders are copied and synced, then the deployment file is written, then a note names the pack, and only then are they deleted. While that note is there, another pack is refused unless the machine runs or `--without-data` is given. That covers a whole pack that was thrown away with a killed one.

**Test.** `BackupTest.noPackLacksRestoredDataInSilence`.

**Cost.** The data is copied even on one disk. Hard links would be free, but would share files with a pack that is started where it lies.
