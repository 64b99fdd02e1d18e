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
With the same cut, the rule is now refused until the node is back, and all 228 of its instances were `met`.

## What held

| tried | seen |
| --- | --- |
| Several events from each record, packed and sent again, with ids at one node and an exact writer at the other. Each leader was killed | 34,137 and 32,510 events were sent, and just as many saved. No instance had two verdicts |
| `"bad": "gap"` at that exact writer, with wrong fields and cut lines | all 11 were counted, and no post was refused |
| `backtest` on the same records | it agreed with all 61,924 `met` and `broken`. The cluster's 3,597 `undecided` lay around a stall of the writers and the refused posts below, which no file shows |
| gzip: a bomb of 1 GiB, a cut body, no trailer, junk after it, and twice packed | status 413 or 400 at once |
| local times that come twice or never, and an `each` that finds no list | status 400, which says why |
| `--start now` with look-backs of 90 days on a journal that had dropped the first payments, then paid again. Its leader was killed | all 213 were `undecided`. Before the trim, the same run gave the right `broken` and `met` |
| the same with instances that stay open for two hours | those that only the dropped time could have met stayed open, and those that it could have broken were `undecided` |
| an added node with a source, a further change, and `restore --without-later-rules` | the source went back with the rules, and took another change |
| every log's folders deleted, and `accept-loss` | rules and sources went back to the first version together, and the same `apply` brought them back |

## Left open

- A post of 700,000 empty gzip members (14 MB) takes 0.8 s of processor time to unpack. On crowded cores its answer took 22 s, and once
  over 30 s. It was not found out whether the crowding explains all of that.
- By reading only: a process with an empty disk that has never reached the control log takes a journal's note for one of another history.
  If it leads, and its partition has not heard of that version either, it would have gone back to the old settings until it heard. It now waits, but no test stages that.
- Not tried: a lost site with an added source, and a topic that is added on several machines.

## The simulator's allowance for missing history

It allows only `undecided`, only where the window begins before what journals had to keep, and only if the trace with gaps there
leaves the instance open. Every `met` and `broken` still goes to the whole trace, and no older mode starts a rule at once, so none has
become laxer. It does not check how soon such an `undecided` comes.
