# W29: `find` missed the events of an open epoch

Found by a tester of the clients, on real processes.

**How it showed.** A ledger's batch with `"end": "more"` was acknowledged, and the ledger died. `find` said that no event had the value, with no note that anything was left out.

**Cause.** The search read the journal as a monitor does, which sees only epochs that have ended.

**Fix.** It also reads what is saved of the open epoch. Its instances begin only once that has ended, so until then they have no verdict and no story.

**Test.** `ExplainTest.anEventIsFoundWhileItsEpochIsOpen`.

**Cost.** None.
