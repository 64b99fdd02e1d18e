# Adding a node waited for a dead process

Suspected by a model that tested a cluster with a machine down, and then reproduced.

**How it showed.** With one of seven processes killed, `rules apply` of a new node had not returned after 60 s. With another one killed, it took 7 s.

**Cause.** The new journal got a replica at the dead process, and a journal cannot start for the first time without all three.

**Fix.** `apply` asks which processes are down, and chooses others wherever that keeps the replicas as far apart. Otherwise it refuses at once, and names the process.

**What is left.** With only three machines, no node can be added while one is down. `NewNodesTest.oneCanBeAddedWhileOneOfThreeMachinesIsDown` shows that, as **K78**.

A model tried giving the new journal's two live replicas the word that `replace` gives, that the third is gone. The new node had not served in 5 s, and then did within one. It was not built into `apply`. That word goes to every replica of a process, and so would lower the barrier of all its other groups. Even a word for one journal is true only if the third replica never ran, and `apply` can be run again after it has. A safe cure records in the control log that a journal has yet to start, which changes a format.

**Tests.** `NewNodesTest.itsJournalGetsNoReplicaAtAProcessThatIsDown`.

**Cost.** None was seen.
