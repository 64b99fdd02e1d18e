# H56: scattered open instances of `on epoch` fill the log

**Still open.** Open instances of `on epoch` take room in the log for each [run of epochs](../mechanisms/verdict-records.md#runs-of-a-hubs-epochs). A rule that leaves them open in scattered epochs fills that room in the end, at 3 GiB with half a million such epochs or more. Its hub then starts no instances of any rule of `on epoch` until some are decided. `status` names the rule. A way round: [abandon](../../docs/changing-rules.md#giving-up-open-instances) the rule, give it a deadline, or give the log a larger heap.

Found while writing the fix for [H55](h55-one-rule-of-on-epoch-stopped-its-hub.md), and shown in virtual time.

**Open.** `status` names the rule, and abandoning it frees the hub.

**How it shows.** `req implies eventually ack` leaves instances open in scattered epochs if requests come now and then and no ack ever does. In the end its hub starts no instances of any rule of `on epoch`.

**Cause.** Each [run of epochs](../mechanisms/verdict-records.md#runs-of-a-hubs-epochs) takes room in the log, and scattered instances make a run each. A hub declares an epoch for all its rules or for none.

**What is left to try.** Such instances can be any subset of the epochs, so no coding bounds them. A hub would have to postpone that rule alone, which would mend [P40](p40-a-long-silence-fills-a-hub.md) too. That was not tried.

**Test.** `EpochRunsTest.aRuleWithScatteredOpenInstancesDoesNotStopTheOthers` is expected to fail.
