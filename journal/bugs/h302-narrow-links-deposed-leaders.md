# H302: on narrow links a large append deposed leader after leader, and a follower never caught up

**Fixed.** A model found it at 67d68aa7, by limiting the links between processes to 5 and 1 Mbit/s.

**How it showed.** One request of 12 MiB, or a burst of 4 MB of broken verdicts, brought election after election, and nothing was saved. A follower that had been away for a minute was sent the same MiB for ever, though its journal needed under a third of its link.

**Cause.** An append was a sign of life only once it had come whole and been unpacked. A call failed after 3 s, however well it was moving, and was then sent again. Two more timers would have struck next: Ratis's wait for a majority, and our own for a commit. Fetches of snapshots and state stores had the same 3 s for each MiB.

**Fix.** Time on the link no longer counts against the other side: see [the design](../narrow-links.md). The request is now saved in 11 s and the burst in 8 s, with no election. The follower was sent 2,834 KiB and gained 2,843.

**Cost.** A leader that hangs while its link is full is replaced later, by up to twice the time that the link's queue takes. One that is cut off just then is missed up to 4 s later. At 5 Mbit/s, a leader that was frozen in the midst of the large request was replaced after 2.3 s. A connection between replicas may hold 16 MiB of unsent frames in place of 2. A frame that is over 200 ms on its way brings five pings a second. Other sets on that connection still wait behind a long message.

**Tests.** `NarrowLinkTest`, `FullPathTest`, and `LinksTest.bothEndsHearBytesWhileALongRequestIsOnItsWay`.
