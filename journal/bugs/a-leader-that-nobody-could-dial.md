# A leader that nobody could dial

**Partly fixed.** Found by a model that tested the core at 32e096cd.

**How it showed.** A firewall dropped the connections that others had dialled to a partition's leader, while its own worked. It kept its lead, or got it back, and readers at other processes got its verdicts 11 to 20 s late.

**Two causes.** A monitoring link waited 4 s for TCP to give up, and was then dialled by whichever end had something to send. And a process fetches verdicts for its readers from the leader's HTTP port.
We took the first for the whole cause. With it fixed, the links were back within 3 s, and those readers still waited for 7 to 11 s.

**Fix of the first.** If what is sent has got nowhere after a second, the other end dials. The dialler asks for that on the copy port, if the two share a replica set.
With a reader at the leader itself, the longest delay was 5.5 s without this and 0.8 s with it. That is one run of each, and the result depends on who had dialled whom.

**Test.** `LinksTest.aPeerThatCannotBeDialledIsAskedToDial`. Only those runs had a connection whose packets were dropped.

**Cost.** A timer and a look at the socket once a second for each busy link, and a needless handshake, at most every 3 s, on one that loses many packets.

**Still open:** the second, which the marked test in `DeafLeaderTest` calls "deaf leader". A follower could serve those readers, but would have to learn all that makes a leader refuse them. That was not tried. A way round: read at the leader, or stop it.
