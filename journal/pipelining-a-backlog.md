# Pipelining a ledger's backlog

**Problem.** After a minute's absence of its node, a ledger took 5 to 9 s to send what had piled up. It already joined batches into requests of 1 MiB, but sent the next only when the last was answered. So the node read, checked and copied them in turn.

| option | why or why not |
| --- | --- |
| larger requests | they save round trips, but overlap nothing, and need more of the node's heap |
| a window for all requests | every refusal, from a lost disk to a full epoch, would have to be handled with others in flight |
| **a window only for a long backlog, which handles no refusal** | chosen |

With over 2 MiB waiting, after a quick answer that shows all of it to be new, `Ledger` keeps three requests in flight. The node parses them side by side, and holds each for up to a second until the one before has gone to the journal.
The journal still refuses whatever comes out of turn. At the first answer that is not a 200, or after 2 s without one, the ledger goes on one request at a time until its backlog is gone.

Two million events of 17 bytes went to three warm replicas on four shared cores, over loopback, in 1.4 s twice, against 1.8 to 2.2 s four times. Before the node was warm they took 2.8 and 1.8 s.
It was not measured with a round trip between the replicas. There the limit is the copying, which takes 1 MiB a round trip.

## A starved node

Those conditions shut out [the nodes that needed it most](bugs/p303-the-busiest-nodes-saves-fell-behind.md). Now an answer is quick if it took under a second. After a failure the ledger tries again once ten requests have been saved.
A failed try costs up to 2 s, and three requests that are sent again. Both changes come from reading the code, and no gain from them has been measured.

**A wrong guess** was that pipelining should also begin at 1 MiB. [On a starved machine](packed-copies.md#on-a-starved-machine) the slowest saves were then 13 to 23% later, in three pairs of runs out of three. Probably small requests took the three places. It was undone.

The Python writer joins its records into posts of 1 MiB, and was left as it is. Its posts are numbered, so a window would need the same waiting in each source.
