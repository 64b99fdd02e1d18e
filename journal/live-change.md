# Adding nodes, fields and states to a running cluster

**Problem.** All three were fixed at a cluster's birth. The options below were weighed, and only the chosen ones built.

## Nodes

A node's number is its participant's, its Raft group's, and its value in saved events. Hubs come right after the nodes.

| option | why not |
| --- | --- |
| renumber the hubs | their numbers are in every stored command of the verdict log |
| one number to store, and another to run by | a translation at every boundary |
| restart the monitors with a larger layout | all verdicts late at once, and codecs that disagree meanwhile |

Added nodes come after the hubs, whose numbers are holes in the topology. The layout has room for 1,024 from the start, and an added node's partition is its number modulo the partitions. So the layout never changes, and a monitor can route to a node that it has not heard of.
The price is that the node's hub may lead in another site. Packets of added nodes spell their route out, since the short routes depend on both ends counting the same seats.

The process starts before the rules have the node, so no rule waits for a JVM, and a crash in between leaves only an idle process. Evidence codes a node within the count of its version, so a trigger that names a later node is left out.

## Fields

An event is encoded in the earliest form that holds its values, so old senders' bytes stay valid. Giving each form its own code, as added types have, would have been wrong: a monitor that lacks the code takes the event for undeclared, and old rules miss it.

JSON drops unknown members, so a node that is cut off saves events without the field. Making such epochs gaps would cost unrelated verdicts. A file of declarations in each process would go back with an old disk.
So the journal itself notes from which epoch it holds the fields, and `apply` refuses a rule that reads before that.

## States

An added state is unknown at its version's start. Replaying the journal would give values that depend on trimming, and would trust a `restate` from a ledger that did not know the state.

## Plans

A monitor leaves a new version to the spare thread until its journal nears the notice. Old plans are held softly. In `OldVersionsTest` on the new core, a change of one rule among 2,000 kept 829 bytes for each rule and version, and now keeps 152. The test allows 80, so it still fails there, and what holds the rest is not found.

## Checks

`LiveChangeTest` makes all these changes on real processes under a light load, and kills the new process and a log process during the first. `GrowthTest` makes them in virtual time among crashes, pauses and lost packets. Neither measures delay.

## What remains

- Seats cannot move, so a retired node's process must stay.
- With several machines, the deployment file and a certificate are copied by hand. That path has not been run.
- An added node can have no source, and a cluster with sources can add no state. Added fields have not been run with sources, nor any of this with a backup.
- Every version's rules stay in the heap (H63). To hold them softly, `status` and subscriptions must first stop reading all versions.
