# P49: a leader with a slow disk kept the lead

**Fixed.** With syncs of 0.2, 1 and 2.5 s at its leader, a partition was 0.9, 4 and 11 s late for as long as that lasted, and `status` named nothing.
A leader stepped down only if it committed nothing at all for 3 s.

| way to find a slow disk | outcome |
| --- | --- |
| the time from a command to its commit | not built: slow followers and large entries look the same |
| Ratis's timer of its own syncs | not built: an idle replica has no syncs, so it would never be cleared, and the registry is shared by a whole JVM |
| a sync of one byte, about once a second, for each process | chosen. It costs one sync beside the thirty of three journals |

The figures above give four syncs for a verdict, so 100 ms is where five epochs are at risk. A slow disk makes a replica unfit to lead, as a full one does, so the handover and the message that asks an heir were there already.
The threshold is absolute and not relative to the others: if all are slow, nobody is fit and the lead stays put.

**Result.** One run of six processes on three cores, with a second added to each sync of the leader: the median delay was 0.13 s before, and 0.11 s a minute after.

**A disk that was quick for one byte,** and slow for its entries, passed the probe and kept the lead. The probe now writes as much as the mean entry of the last second, at the process's replica with the largest. That is one more entry's bytes a second.
Followers write the same entries, so such a disk stays slow once it has handed over. This was tried only with a delay in the probe, not on a throttled disk.

The probe [no longer decides](p301-a-very-slow-disk-kept-the-lead.md) the handover.

**Test.** `SlowDiskTest`.
