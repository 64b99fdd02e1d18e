# A backup from while a site was lost could not be restored once a node had been added

Found by a model that tested the operator's tools at 67d68aa7.

**How it showed.** `restore` said that the added node's journal needs a replica at a process that is down, and to start that. It was lost with its site.

**Cause.** `restore` placed the node as `rules apply` does, which refuses a seat that is down, since a new journal waits for all its replicas. But nothing waits for one that is lost.

**Fix.** A restore avoids lost processes where it can, and otherwise gives them the seat, as the other journals have.

**Test.** `NewNodesTest`, at `placeAvoiding`.

**Cost.** That journal has two replicas until the site is replaced.
