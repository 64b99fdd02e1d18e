# W19: a dead process's late request for the lease cut an idle node off

Found by the review of `79f4c43`.

**How it showed.** A closed node with a local journal ran and could be reached, but was never heard again, and the verdicts that needed it never came.

**Cause.** All processes of such a node ask for the lease in term 0, so the log cannot tell that a request is a dead one's, and gave the lease to it.
The live monitor is told so once, and otherwise only in reply to its next record, which an idle node never writes. Its peers addressed their packets
to the later fencing token, and it dropped those in silence. Two monitors of one term of a replicated journal could meet the same end.

**Fix.** A packet for a later token than a node's own proves that it has lost the lease. It tells the log until it is fenced, and the next monitor takes the lease again.
Such a packet always comes: the hub briefs each new holder, and probes until it has an answer.

Terms that rise with each start were not an option, since a local journal's disk may be lost, and its count with it.

**Test.** `LateLeaseTest`. Its case also held with four late requests, with the hub replaced meanwhile, and with the node cut off for 70 s.

**Cost.** The node is away until the next probe, up to 2.5 s, and for one more start of its monitor. No format changed.
