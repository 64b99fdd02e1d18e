# A repeated change that added a state was refused

Found by a model that tested the fix of P105.

**How it showed.** With one process paused, a change that added a state was sent again before it had committed. The repeat got status 409, though the change was made.

**Cause.** Such a change is logged with the epoch that the ledgers have reached. The control log knew a repeat by its bytes, and the ledgers had moved on.

**Fix.** What the cluster notes of its ledgers is kept apart, as `Circumstances`, and the comparison leaves that out.

**Test.** `ControlServerTest.aRepeatGetsTheSameAnswerThoughTheLedgersHaveMovedOn`.

**Cost.** None.
