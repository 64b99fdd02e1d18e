# W316: the metrics missed a batch that a successor acknowledged

Found by a model that tested `67d68aa7`. It is K59 too.

**How it showed.** A leader was paused between sending a batch to its followers and hearing from them. Its successor acknowledged the batch, and `obligo_events_total` added up to 20 for 120.

**Cause.** A leader counted what it acknowledged, less what an earlier leader had saved. A successor cannot know whether the earlier one acknowledged that.

**Fix.** A replica counts what it proposed, when it applies that, whether or not it still leads. The journal already kept such batches for its monitor.

**Test.** `JournalTest.aBatchThatADeposedLeaderNeverAcknowledgedIsCountedOnce`, and `FiguresAgreeTest` for the other way round.

**Cost.** Events that a new journal copies from a lost site's survivor are counted again.

**What is left.** By reading: a deposed leader that catches up by a snapshot never applies its last entries, so it misses them, as it does [its last verdicts](w154-metrics-missed-verdicts.md) (K58). Only a snapshot with a count for each leader could tell it which were committed. That was not built.
