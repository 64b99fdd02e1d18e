# P302: leads went back at the worst time

**Partly fixed.** A model found it in runs at full size, where a machine's return cost more than its loss.

**Cause.** The restart itself cost little. But all of a machine's or a site's leads went back within seconds, whatever else was going on, and to processes that had been starved a minute before.
The same run showed how a pause (P306), and perhaps a cut of nodes with their own hub (K125), can cost far more than the election: a new monitor needs several turns of its hub's thread for a lease, and that hub was starved.

**Fix.** [Leads go back in turn](../a-lead-moves-when-that-helps.md#going-back), an election prefers the follower that has room, and a starved leader leaves sooner.

**Tests.** `SuccessionTest`, `LeaderStrainTest`, `StarvedLeaderTest` and `ChoiceOfHeirTest`.

**Cost.** In a cluster of 400 nodes a lead goes back up to 40 s later, and 17 minutes later to a process that was starved. An election takes 400 ms longer if the follower with room cannot win it.

**Still open.** Each move costs a replay, which takes the busiest nodes up to 12 s on a full machine.
