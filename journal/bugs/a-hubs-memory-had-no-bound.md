# A hub's memory had no bound

**Fixed, in part.** A model found these [by reading](limits-that-only-the-journal-had.md#memory-and-work-with-no-bound-on-the-new-core).

| How it showed | Cause | Fix | Test in `HubLimitsTest` |
| --- | --- | --- | --- |
| One rule of `on epoch` filled the heap, with a long window or beside a silent node | The last rule that took turns always ran | It is read in spans, or waits and is named | `aGlobalRuleWhoseWindowDoesNotFitWaitsAndIsNamed`, `aGlobalRulesBacklogIsReadInSpans` |
| Matches piled up for a paused owner | They were not counted | Their batch is handed back | `beyondTheBuffersOfItsSessionTheyDoNotPileUp` |

[One account of the heap](../one-account-of-the-heap.md) has the designs and their costs.

## Still open

One member's matches for one batch arrive in one piece, and a session's buffers take a few MiB in any heap. A rule of `on start` [now waits](../an-instance-that-outgrows-the-heap.md) once it could not be judged, unless it is its steps that fill the heap. A rule of `on epoch` that waits, or whose facts exceed a checkpoint, holds the journals back. Marked cases of `HubLimitsTest` show these. There, 20,000 open steps took 26 MB of a heap of 2 MiB.
