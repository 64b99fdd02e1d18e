# A leader that nobody could dial

Found by a model that tested the core at 32e096cd.

**How it showed.** A firewall dropped the connections that others had dialled to a partition's leader, while its own worked. It kept its lead, or got it back, and readers at other processes got its verdicts 11 to 20 s late.

**Two causes.** A monitoring link waited 4 s for TCP to give up, and was then dialled by whichever end had something to send. And a process fetches verdicts for its readers from the leader's HTTP port.
We took the first for the whole cause. With it fixed, the links were back within 3 s, and those readers still waited for 7 to 11 s.

**Fix of the first.** If what is sent has got nowhere after a second, the other end dials. The dialler asks for that on the copy port, if the two share a replica set.
With a reader at the leader itself, the longest delay was 5.5 s without this and 0.8 s with it. That is one run of each, and the result depends on who had dialled whom.

**Test.** `LinksTest.aPeerThatCannotBeDialledIsAskedToDial`. Only those runs had a connection whose packets were dropped.

**Cost.** A timer and a look at the socket once a second for each busy link, and a needless handshake, at most every 3 s, on one that loses many packets.

**Fix of the second.** If a replica's HTTP port has given no answer for a second, the reader's process asks another replica of that partition. That pulls the leader's frames over their copy link, which works whoever dialled it. The leader's own reader serves them, so it refuses whatever it would over HTTP. The detour is tried only once a second, so a dead leader is passed over as fast as before.

| other ways | why not |
| --- | --- |
| a follower serves from its own copy | it would have to learn all that makes a leader refuse readers |
| a follower asks the leader over HTTP | it may be shut out too |
| the leader stands down | its followers cannot tell whether others reach its HTTP port |

**Test.** `DeafLeaderTest`, which was expected to fail. Its port is closed, and drops no packets.

**Cost.** Such a read begins a second or two late, takes a round trip for each 128 KiB or so, and stays on the detour until it ends. A leader keeps 64 of them, and further ones make each other begin again from their cursors.

**Still open.** `find`, `explain`, the console's lists and `status` still need the leader's HTTP port, and say that it did not answer. `DeafLeaderTest.failuresAreListedToo` shows that, as **deaf-inquiries**.

**An attempt.** In [a patch](k53-inquiries-by-a-detour.patch), an inquiry that no seat has answered goes to another replica, and over the copy link to the leader, which puts it to its own port. The marked test passed. It was not kept. Every inquiry of a leader that is merely paused would wait twice as long before it says so, and that is far the commoner fault. It also sends clients' tokens over the copy link, repeats the requests of a change of rules, and does nothing for `status`.
