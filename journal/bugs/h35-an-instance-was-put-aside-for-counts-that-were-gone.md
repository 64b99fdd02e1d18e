# H35: an instance was put aside for counts that were gone, again and again

Found in a review of the fix for P19.

**How it showed.** An instance with a dense look-back got no verdict, and `status` did not name it as costly. Its settlers read their journals for it every 66 ms.

**Cause.** One answer brought more counts than the owner's whole share. They were dropped at once, but stayed in its total until their readers were woken. Before that, the owner found itself too full,
and put the instance aside. So it never learnt that it must [go on in slices](h4-requests-about-a-hot-key-killed-its-settler.md), and asked for the whole window again.

**Fix.** What is dropped leaves the total at once.

**Test.** `SlicedInstancesTest.anInstanceIsNotPutAsideForCountsThatHaveBeenDropped` failed before.

**Cost.** None.
