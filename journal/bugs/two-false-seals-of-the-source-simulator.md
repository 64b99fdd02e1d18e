# Two false seals of the simulator of sources

Found by a model that ran `SourceSimulatorTest` with `-Dsources.seeds=200`. In both, a record was later than the lateness with no sign that the manual promises to heed, and the simulator had failed to excuse that. Neither has to do with the restore or the change that came before.

## Seed 142, a topic

A producer paused for 11 s. Meanwhile another host wrote a record with a newer time to its partition. The producer's own record then came 14 s after its time, with a lateness of 10 s. The simulator now excuses the delays of a producer while it shares its partition. A model that did not write that excuse took it out again, and saw just this story.

## Seed 166, named writers

A writer that was not yet steady dropped its posts for 33 s, which the simulator rightly lets go unnoticed. Its node took that for a pause. Ten seconds later the writer was cut off for 30 s, and then sent its backlog in any order. A [hole](../../docs/design.md#posts) is three times the longest recent pause, so this was none.

The simulator has the same rule, but counted only the pauses that the writer knew of. Now a loss that goes unnoticed counts as one too. That excuses only writers which keep no order, after such a loss.

**Tried in the product.** In `Holes.leap`, an unusual pause counted only up to the slack, as a step to an `until` does. Seed 166 then passed with the old simulator, as did `ShortHolesTest`, `DoubtsTest` and `DroppedPostsTest`. It was not kept. By reading, a writer of short bursts would never have its long pauses learnt, so a longer burst would be followed by a needless gap. It would also be waited for after each pause.

**Since then,** 300 seeds of each of the simulator's tests showed no other failure.
