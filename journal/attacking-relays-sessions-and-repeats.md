# Attacking relays, resumed sessions, repeats and `accept-loss`

A model that did not write these mechanisms read them, and ran them on real processes, once each, on four busy cores. Clients kept what they sent, and verdicts were compared with that.
Where a run says "forced", a patch had set `ControlRelays.MOST_NODES_WITHOUT` to 0.

## What broke

Both were found by reading, and each has a test that fails without its fix.

- **A node kept a relay that reached no seat.** It turned to the next only if the relay itself did not answer. So one process that was refused by the control log, but not by its nodes, kept those from giving verdicts after a restart. A relay is now left after 30 failures in a row, which is ten looks. Leaving at once would make every node of a cluster dial six relays whenever the control log fails over.
- **`lost_until` marked no repeats** if it came from a machine's own file and the node's source had been applied or added. It left the gap, but a post that was sent again could [count twice](bugs/read-again-counts-twice.md). The two mechanisms had been written side by side.

## What held

| run | result |
| --- | --- |
| 204 nodes with local journals, of which three ran. Nodes started first, and the control log last | all had seen the control log 6.5 s after its start |
| A node restarted while its partition's three processes were paused | it reached the control log in 9.5 s, with its start |
| `status` with 201 processes not running; `rules apply`; closes with the first relay dead | 3 to 4 s; applied; recorded. All 1,107 verdicts came, once and right |
| Every process of the log was put back to a copy, while the nodes were paused | one node's next look halted it, through a relay |
| The same with 30 nodes of one partition, started together with the log. One seat of the control log was killed, and one of their relays paused | all 11,730 verdicts came, once and right, and 30 closes at once took 0.6 s |
| Forced. Ten nodes with sources, a changed `lateness`, `lose-site`, `replace` and `accept-loss`. A rule counted over all ten, and the lost node's writer sent its last ten seconds again | 13,140 instances got one verdict each. The 225 `broken` were true |
| Forced. All copies of a partition were lost, another machine of the log was replaced, and a process was paused | `accept-loss` waited, and named it. Then all 16,000 open instances were `met` once, and none of the 4,000 earlier verdicts was repeated, though half rested on a node 400 epochs ahead |
| A node was paused while the partition of a node that asks it had no majority; then a node and a hub were killed together | all verdicts had come 2 s after the partition was back, and 2 s after the kill |
| Links were reset so that they would resume. A process with its old files was then paused, revoked, and continued | its handshakes were refused, and it did not lead again. All 6,740 verdicts were right |

In the run with the lost site, 432 of the 657 sales that were paid twice were `undecided`. Most of their payments were marked. Any node's match between a marked event's two epochs counts as its possible original, so some of these are needless.

By reading alone:

- A relay hides no control log that has gone back. It vouches only for positions that it has saved and goes on showing, and forgets them when it restarts.
- `Boundary.signOf` is right for `min` and `max`, since those of no events are the extremes. `addEnd` rests on an atom being unknown while its bound event is, and a late bound event has a boundary of its own.
- A restore cannot make a Kafka message count twice. A backup pins the stores and cuts the partitions before the journals, so no owner has heard more than a journal has.
- `here` needs a triggering event, so `AddedFields` misses no node that a rule reads.

## Not tried

A relay with more than 30 callers, or a relay that is really cut off; a rotation of the authority; a Kafka message that is late both times; a post that is sent again by arrival after `skip`; `accept-loss` with a surviving copy.
