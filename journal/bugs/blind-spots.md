# What a source cannot see breaks promises

**Stated as [assumptions and costs](../../docs/promises.md#sources-and-kafka), which exact writers do not have.** Models that tested sources at e2d2d397 found these. No fix is possible for any of them. `BlindSpotsTest` shows the first three, and is expected to fail.

| what happens | promise | why no fix is possible | way round |
| --- | --- | --- | --- |
| Most clocks are ahead before any writer has posted, so `"any"` or `"cut"` seals early | V12, K7 | [It equals a run that begins later](../seals-that-were-guesses.md#what-no-process-can-tell) | Name the writers, or write ticks |
| A writer that `"any"` does not know, or a producer under `"cut"`, is cut off, and its events are late | V1, S13 | It equals a run with no such writer, in which the node must seal | The same |
| By `"arrival"`, a failover leaves a gap, so instances are `undecided` | V7, K1 | A record that was put off equals one that was just made, so the node cannot know what the outage would have held | Give the records times |
| A wait ends when Kafka or the log deletes by its retention, or after `max_lateness` | O26, V7 | The operator has set that bound. What is missing ends as a gap, or as a refused cursor | Raise the bound |
