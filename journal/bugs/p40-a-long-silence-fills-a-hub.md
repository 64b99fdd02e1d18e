# P40: a long silence fills a hub, and its other rules wait

**Gone with [the old core](../the-switch.md).** `EpochRunsTest.andHoldUpNoRuleThatDoesNotReadIt` guards against it. As it was last described: While a ledger is silent, the rules of `on epoch` that wait for it fill their hub in the end, and its other such rules then wait too. With 500 of them and 400 MiB, that took three hours' worth of epochs. A way round: end the silence as a gap, or give the log a larger heap.

Found by a tester of the fix for H55, on real processes.

**Open.** Nothing is lost, and the verdicts come once the silence has ended.

**How it shows.** 500 rules of `on epoch` waited for a silent ledger, with heaps of 400 MiB. At epoch 119,566 a rule that did not read that ledger stopped getting verdicts. Before H55's fix it stopped at 26,482.

**Cause.** Each block of each waiting rule keeps a little memory while it is put aside. Once those fill their share, the hub declares no more epochs, and it declares an epoch for all its rules or for none.

**What is left to try.** Blocks that wait for the same node could be merged, or a hub could postpone single rules as a node does, which would mend H56 too. Neither has been built.

**Test.** `EpochRunsTest.andHoldUpNoRuleThatDoesNotReadIt` is expected to fail.
