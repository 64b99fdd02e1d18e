# W9: a quiet node never learnt that the log had lost its verdicts

Found by the review of `79f4c43`.

**How it showed.** A node closed, and the log was put back to before its last verdicts. They stayed lost, and `status` said that every instance had its verdict in the log.

**Cause.** The log noticed a restore only in a node's next record, and this node had none to send.

**Fix.** Each new hub asks each of its nodes for its fencing token, how much was acknowledged to it, and its newest version (`LeaseAudit`). If the log
lacks any of that, it ends the lease, and a new monitor logs the verdicts again. Until every node has answered or has taken a new lease, the
hub does not say that all is logged, and so neither does `status`.

**Tests.** In `RestoreTest`: `nodesWithNothingMoreToSayLogTheirVerdictsAgain` and `untilSuchANodeHasBeenHeardFromNotAllIsSaidToBeLogged`.

**Cost.** At each start of a hub, a small packet to and from each replica of its nodes, and again every 700 ms for a node that is away. `verdict-records` has new messages.
