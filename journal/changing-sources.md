# Changing sources through the control log

**The problem.** `sources.json` was read from each machine's own file at its start. To change a pointer meant editing every machine and
restarting it, and meanwhile two leaders of one node could read records differently. An added node could have no source, and a cluster
with sources could gain no state.

## What is logged

A version carries the file's text, the nodes that take their source from it, and those that leave a gap. The first plan logged only the
text, and let each process compare it with the one before. But the first text is a machine's own file, which `up` and operators
rewrite. Two processes would then disagree on which version changed a node, and a restart would leave a gap for nothing.

Members are compared as JSON. One that the comparison does not know leaves a gap, so a new member is safe before anybody thinks of it.

## When a node goes over

| option | what became of it |
| --- | --- |
| at the version's first epoch | not possible. A record's epoch is known only once it has been read by some settings |
| give up the lead, so that the next leader starts anew | not built. It costs a failover of the monitor too, and the next leader may not have heard |
| **begin a new term of the source in the same process** | built. It reads the journal as a successor would, which was tested already for a changed file |

A post is read on one thread and saved on another, so it is taken only if the settings that read it are still in force. Likewise, only
those may refuse it with status 400.

A leader takes posts before its monitor has heard from the log, and must go on doing so while that is away. So each process keeps a
copy of the versions, and each journal notes the version that it was written by. A leader whose copy is older answers 503 until it
hears. Having heard from its partition is not enough, since that may lag. Only a restore, or an accepted loss of the control log, can
undo a version, so the note also names that history.

A rule that looks back to before `events` gained an entry would take passed-over records for absent events, so it is refused. That time
was first counted from the version's start, which [gave false verdicts](attacking-changes-and-mappings.md). Now the node says when it went over.

## Added nodes

An added node's source first ends the epochs before the change as gaps. From there it is a source of a cluster that was made at that
moment, so no writers' policy and no reader of Kafka had to learn of added nodes.

## Added states

A source ends an epoch as a gap if a late event in it changes a state, but one that is cut off from the log has not heard of a new
state. The settler always has, so it makes an added state unknown at such an event.

It cannot mend a restatement whose keys the source has dropped as repeats. Holding the seals until the log answers would make every
source depend on it. So that case is refused, and takes two changes.

## The fault check

`amend-sources` changed five sources six times, at 400 events a second, while a leader was killed, paused or cut off. Every promise held
for its 79,645 events and 90,674 instances.

## Not done

- Sinks still come from each machine's file. A trial restore relies on taking them out of it.
- `id` and `exact` cannot change, since the ids that a node remembers mean nothing under the new ones.
- The fault check changes sources only in ways that leave no gap, and adds no node with a source. `ChangingSourcesTest` and
  `AddedTopicTest` do both on real processes, with a leader killed.
