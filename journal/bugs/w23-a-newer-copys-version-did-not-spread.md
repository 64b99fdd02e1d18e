# W23: a newer copy's version did not reach the other partition

Found while writing U10's fix.

**How it showed.** The whole log was put back, and then one partition from a newer copy. The version of the rules that it brought back did not reach the other partition.

**Cause.** A partition compared versions only if it had started cold, or one of its owners was ahead of it. The other partition had done that already, and had no reason to do it again.

**Fix.** A partition also compares when another shows it a version that it should have. That came with [U10](u10-a-restored-partition-judged-by-old-rules.md).

**Test.** `RestoreTest.aVersionThatOnePartitionBringsBackFromANewerCopyReachesTheOther`.

**Cost.** One more comparison after such a restore, during which the partition logs nothing.
