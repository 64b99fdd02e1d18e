# P312: `check --deployment` refused a cluster that had added a node

Found by a model that tested `67d68aa7`.

**How it showed.** The command of the sizing guide exited with status 2 for the cluster's own folder and file.

**Cause.** It demanded the nodes that the cluster began with, in their order, as a process does of its first folder.

**Fix.** `Floorplan` finds each of the folder's nodes by its name, among the first and the added ones. So retired nodes and another order do no harm either.

**Test.** `FloorplanTest`.

**Cost.** None.
