# P37: a stale scout was never replaced

Found by a tester of the fix for P23, on real processes.

**How it showed.** A sliced rule needed the last events of a silent node, and a later one of another. A third node trailed by 55 epochs, which was more than a slice. 1,410 proven instances had no verdict until it caught up.

**Cause.** A scout is replaced, so that it learns what a silent node has said since, only once it has reached the present. It goes at the pace of the trailing node, and never got there.

**Fix.** It need only reach the epoch that was the present when it began.

**Test.** `ScoutRenewalTest`.

**Cost.** A scout that reads slowly may be replaced before it has caught up with newer epochs, and its successor reads the same ones again.
