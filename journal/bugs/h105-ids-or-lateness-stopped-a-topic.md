# H105: a burst of ids, or a long lateness, stopped a topic's source

**Found by** a model that tested sources at e2d2d397. It never read on.

**Cause.** Room for ids and for epochs came only by reading on.

**Fix.** Ids that do not fit are looked up in the journal (`EarlierRecords`); to forget them would count repeats twice. The room for open epochs is at least three times the lateness.

**Cost and limits.** While ids are spilled, each post reads their entries. A long lateness takes 160 bytes of heap for each epoch with records, beyond the share of the source.

**Test.** `RoomTest`.
