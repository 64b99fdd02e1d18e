# H56: scattered open instances of `on epoch` filled the log

**Fixed.** A model found it while writing the fix for [H55](h55-one-rule-of-on-epoch-stopped-its-hub.md), and showed it in virtual time.

**How it showed.** `req implies eventually ack` leaves instances open in scattered epochs if requests come now and then and no ack ever does. In the end its hub started no instances of any rule of `on epoch`. At 3 GiB that took half a million such epochs.

**Cause.** Each [run of epochs](../mechanisms/verdict-records.md#runs-of-a-hubs-epochs) takes room in the log, and scattered instances make a run each. A hub declares an epoch for all its rules or for none. Such instances can be any subset of the epochs, so no coding bounds them.

**Fix.** It is the verdicts in between that scatter them. While the log is short of room, a rule with over 64 runs gives no verdict that would make another. Its later instances then stay open as one run, which takes no more room, and `status` names it. We had thought that the hub would have to postpone that rule, with a change of format.

**Cost.** That rule's later verdicts wait from when seven eighths of the log's room are taken, and no longer only once all is. They come when its open instances are decided or abandoned, or the log has a larger heap.

**Test.** `EpochRunsTest.aRuleWithScatteredOpenInstancesDoesNotStopTheOthers`.
