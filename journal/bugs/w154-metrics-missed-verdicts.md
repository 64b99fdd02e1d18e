# W154: metrics missed verdicts when the lead moved

Found by a model that tested the clients at e2d2d397.

**How it showed.** With the log's processes paused in turn, `obligo_verdicts_total` ended below the number of verdicts in the log.

**Cause.** A leader counted once a second, and dropped the rest when it lost the lead. Its last entries may also be committed after that.

**Fix.** Each replica counts the verdicts that it proposed, and reads on until it comes to another's. It knows them by the leader's id in each command.

**Tests.** `AnswersAgreeWithTheLogTest.theMetricsCountEachVerdictOnceThoughTheLeadMoves`.

**What is left.** By reading: a deposed leader that is so far behind that it takes a snapshot loses what it had yet to count.

**An attempt (K58).** A replica that installs a snapshot forgets which verdicts it proposed, as the marked `PartitionTest.aVerdictStaysItsLeadersOwn…` shows. [A patch](k58-remember-across-a-snapshot.patch) carries that over, and passes the test. It was not kept, since it saves only the verdicts that the replica had applied, and the counter reads those within a second anyway. The likely loss is of entries that a successor committed for it. Only the leaders' ids in the snapshot would tell those, which is a new format.
