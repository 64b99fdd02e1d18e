# A leader that rested kept a slow disk

**Fixed.** A model found it while [attacking full disks](../attacking-floors-and-accepted-losses.md).

**How it showed.** Three disks were slow in turn, and then the first again, with syncs of 300 ms. Its lead had not moved after 12 s, and verdicts came at a third of their pace.

**Cause.** A seat rests for a minute once it has handed over. A leader that rested handed over only to one that did not, so that no lead goes round for ever.

**Fix.** If the probe finds its disk slow too, it hands over to any fit follower. It does that once, and then not for a minute, which doubles up to 16.

In the same run the lead now moved after about five seconds.

**What is left.** A third slow spell of one disk within that time keeps the lead, if both followers still rest.

**Cost.** If leading itself makes each disk slow, the lead goes round once more.

**Test.** `SlowDiskTest.soDoesOneThatRestsThoughBothItsFollowersRestToo`.
