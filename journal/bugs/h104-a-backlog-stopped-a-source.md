# H104: a backlog stopped a source

**Found by** a model that tested sources at e2d2d397. A history, or the backlog of three hours, got 429 for ever.

**Cause.** Each refusal for want of open epochs held the seals that would make room.

**Fix.** That refusal holds time only at the oldest record of the refused post. A post that the next seal waits for is always taken.

**Test.** `RoomTest`.
