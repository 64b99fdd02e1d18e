# A batch that was sent again was counted twice

Found by a model that tested the core at 32e096cd.

**How it showed.** After a failover, `obligo_events_total` added up to 200 for 100 events.

**Cause.** A replica told repeats by what it had counted itself.

**Fix.** A leader counts from where the journal stood at its first request.

**Tests.** `FiguresAgreeTest.aBatchThatIsSentAgainToASuccessorIsNotCountedAgain` fails without the fix.

**Cost.** A batch that a deposed leader had saved and never acknowledged was counted by nobody, until [W316](w316-the-metrics-missed-a-deposed-leaders-batch.md).
