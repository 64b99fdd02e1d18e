# P5: with retention, a cursor that had just been given was refused

Found by the review of `79f4c43`.

**How it showed.** Old verdicts had been dropped. A read with no cursor was resumed from its first line, and got 410.

**Cause.** Its cursors said 0 for each partition that had sent no verdict yet, and verdict 0 was gone. The Java subscriber did the same if its first stream failed early.

**Fix.** Such a read is first told where each partition begins, in an empty block that goes ahead of all verdicts. For a partition that a followed read has not reached at all,
the cursor says `x`: begin at the oldest. A 0 still means verdict 0, and is still refused once that is dropped.

**Tests.** `VerdictLinesTest.theFirstCursorOfAReadWithNoneSaysWhereEveryPartitionBegins`, `SubscriberTest.withNoCursorItStillBegins...`.

**Cost.** Cursors have a new kind of position, which older builds refuse as malformed. Their version stays 2, so that the cursors which readers have saved stay good.
