# A restatement undid the events that followed it in other partitions

Found by a model that tested the clients at 00813cf4.

**How it showed.** A producer wrote a restating record to the last of three partitions, and then an event of the same time for each key that was on, as the manual says. Six of nine frozen accounts' payouts were falsely `met`.

**Cause.** Events of one time were ordered by partition or writer. Those of lower ones so came before the restatement, which undid them.

**Fix.** At one time, restatements go first, each with what its own writer had sent before it. That holds for named writers and for `backtest`'s files too.

**Test.** `RestatementOrderTest`.

**Cost.** One more pass over an epoch's events, which was not measured.
