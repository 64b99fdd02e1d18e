# Attacking changed sources and mappings

A model that did not write them used both on real processes, with the manual's promises as its list.

## A node that hears late of a new entry

One `apply` added an entry for `reply` to a source, and a rule that expects a reply for each ask. The node was cut off from the log
for 12 s, and its exact writer went on posting both. It sealed those epochs by its old settings, which passed the replies over. Of 337
instances, all of which had their reply, 70 were `broken`. The check counted from the version's start, and `apply` only warned.

| option | what became of it |
| --- | --- |
| seal no epoch for which the log has yet to name the version | not built. Every source would stop sealing, and in time refuse posts, whenever the control log is away |
| have monitors take such seals for gaps | not built. Each batch would have to name its settings, and every path of the engine read that |
| **refuse the rule until the node says when it went over** | built. Added events and fields already work so |

The journal keeps that epoch for each version that widened the source, so a later change that widens nothing holds no rule back.
The first check also missed these, which the new one covers:

- a trigger, whose passed-over records would have had no instances, and the events of a state;
- a second entry for a type, a new `when` or `each`, a new `type`, and a change between `type` and `events`.

A rule that needed those events before may still be changed, or a group could gain no node for 90 days after a `when` was edited.
The rules in force rest on writers who fit both settings until `apply` returns. It gave up after 30 s with status 0, so a script would
have gone on. It now waits until every node has gone over.

**A wrong guess.** Pausing the node's processes during the `apply` showed nothing: they went over as they woke. It took dropped packets.

## The simulator's allowance for missing history

It allows only `undecided`, only where the window begins before what journals had to keep, and only if the trace with gaps there
leaves the instance open. Every `met` and `broken` still goes to the whole trace, and no older mode starts a rule at once, so none has
become laxer. It does not check how soon such an `undecided` comes.
