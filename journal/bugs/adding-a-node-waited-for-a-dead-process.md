# Adding a node waited for a dead process

Suspected by a model that tested a cluster with a machine down, and then reproduced.

**How it showed.** With one of seven processes killed, `rules apply` of a new node had not returned after 60 s. With another one killed, it took 7 s.

**Cause.** The new journal got a replica at the dead process, and a journal cannot start for the first time without all three.

**Fix.** `apply` asks which processes are down, and chooses others wherever that keeps the replicas as far apart. Otherwise it refuses at once, and names the process.

**What is left.** With only three machines, no node can be added while one is down. `NewNodesTest.oneCanBeAddedWhileOneOfThreeMachinesIsDown` shows that, as **K78**.

**Tests.** `NewNodesTest.itsJournalGetsNoReplicaAtAProcessThatIsDown`.

**Cost.** None was seen.
