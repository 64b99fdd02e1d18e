# P301: the slower a disk, the longer it kept the lead

**Fixed.** A model found it in a run at full size, where one machine's disk was held to 40 operations a second. Its settler kept the lead for 12 s.

**Cause.** A disk counted as slow after four slow probes, one after another, and a probe that had not returned counted only after 10 s. Nothing compared it with the followers' disks, so leads also moved when all were slow (K128).

**Fix.** [The leader compares its disk with both followers'](../a-lead-moves-when-that-helps.md#a-slow-disk), on the entries that all three write.

**Tests.** `SlowDiskTest`, which now slows the log's syncs and not only the probe's, and `DiskLagTest`.

**Cost.** One sync of over 1.4 s at a leader alone now moves its lead, which goes back after a minute. A leader with no entries to write keeps its lead on a slow disk, until it has some.
