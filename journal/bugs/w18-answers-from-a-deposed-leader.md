# W18: a deposed leader answered with old rules

Found by the review of `79f4c43`.

**How it showed.** While leaders of the log were being cut off, 0.2 s after version 10 of the rules was acknowledged, the cluster said that they were at version 9.

**Cause.** `/v1/rules` answered from any replica of partition 0 that believed it led. A leader that is cut off believes so for a while after its successor has begun.
It could also say that a change which undoes version 10 changes nothing. The same belief let a node refuse a newly declared event with 400, gave `alert` an old catalog,
and let `find` and `explain` miss events and verdicts that the successor had.

**Fix.** All of these call `Replica.confirmLead`, which first has a majority confirm the lead. If it cannot, the request is passed on as at any follower.
The other uses of `leading` stay: metrics and status report what each replica believes, with its term; ingest and reads of the log confirm by themselves.

The catalog could still be old, since the leader of any partition gave it, and a change is acknowledged once partition 0 has it. The seats of partition 0 are now asked too.
While that partition has no leader, the catalog is the newest that another one has.

**Test.** `DeposedLeaderTest` cuts a leader off, and holds back its notice that it has lost the lead.

**Cost.** One round trip to a follower for each such request, at each group that it asks, and in a partition an empty entry. None of them is answered without a majority.
A seat of partition 0 that is paused holds the catalog up for 2.5 s.
