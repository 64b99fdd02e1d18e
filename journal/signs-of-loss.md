# Signs of loss

**The problem.** [In four cases](bugs/dropped-posts-with-no-gap.md) a process had seen a sign that a writer lost a post, and the source sealed over it. In three, the sign was in the memory of a process that did not seal. Version 10 of the journal adds three maps to a source's position.

## A hole across a failover

A first trial saved each steady writer's longest pause, and a flag once it had been silent for too long. That misses a hole of which each leader sees under 10 s. The position now has the silence itself, which costs an entry each second from when it is unusual until it suggests a loss.

Any hold also used to end every writer's run, so no hole was a gap for about 20 s after a failover or a refusal. Now only a leap in the writer's own times ends it, and a leap after a hold is a gap if the silence was too long without the hold.

## A refusal that the leader did not see

| option | outcome |
| --- | --- |
| a gap for each 503 | Not built. Every failover would leave one |
| the process keeps the body, and hands it to the next leader | Not built. Each takes up to 16 MiB, just when memory or the leader is short |
| it keeps the post's times, and marks of its first, newest and last record | Kept. One takes about 200 bytes. Beyond 4,096 of a node, or fewer in a large cluster, the earlier half become one gap |

The writer's next attempt may overtake the news, and an attempt that got 503 may have been saved. So the leader looks for the marks in its open epochs, which a successor has too. A mark in an ended epoch counts as found: that is what an old attempt at a paused process looks like, and no gap could help it.

The news is a post with the writer's own token, so a stranger still makes no gap. A request for which there is no memory keeps its first 16 KiB after its answer. If not one event can be read of a body that had more, all open time is a gap, even if the post returns. Before, that was no gap after a 429.

## A bad line

The page of the bug proposed to count the records of the line's time. That is unsound: a dropped line and a later record of that second give the same count as a corrected line.

A lone bad line that is followed by a record of its time is the same input in both runs, so it must be a gap in both. `DoubtsTest` had asked for a seal there, and now asks for a gap. Where a good record follows the bad line, its place in the post tells the runs apart.

## Checks

The simulator of sources has a family of seeds for each of the four cases. Its processes now keep and tell their refusals with the real class. The seeds 1 to 1,000 of each family hold, as do those of the general one. With the fixes taken out, these of the first 40 seeds fail:

| family | seeds that fail |
| --- | --- |
| a hole across a failover | 8, all with named writers. `DroppedPostsTest` has `"any"` too |
| posts that got 503 | 4 |
| a bad line that shares its time | 26 |
| a token revoked after a failover | 40 |

The general family still excuses a drop that follows another fault, since a leap in the writer's own times ends its run.

One run of `faultcheck/run --scenario pause --sources http --nodes 4 --rate 200 --lean --seed 27000`, on four fully busy cores, had 41,124 instances and no wrong or `undecided` verdict. It failed two checks of delay, where `dacec842` fails one. Its paused leaders were replaced seconds later or not at all, which is a matter of elections. So the run does not show what these changes cost.
