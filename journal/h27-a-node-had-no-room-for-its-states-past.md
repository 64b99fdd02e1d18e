# H27: after failovers, a node had no room for the past of its states

**Open.** No fix has been tried. `PastOfStatesTest` shows the same refusal, and is expected to fail.

**How it showed.** `./faultcheck/run --scenario suite --only busy-restart --seed 93286`, at 3b39bf1. The busy node turns 600 keys on in each epoch, and off 200 epochs later.
Its leader was killed five times. From 11 s after the last hand-back, its ledger got 429: its keys "with their past" took 76 to 104 MiB, where 76 are allowed.
In the next 125 s only 222 epochs were taken, and none in the last 70 s. Every process was up, and every other ledger kept pace. The one request for `status` at the end failed.
Nothing was lost, and no verdict was wrong. With another seed, the scenario held at a66200b.

**Cause.** It is not known. The 120,000 keys that are on should take about 23 MiB, so the rest is their past, or copies of them. That may be kept for questions that wait on this same node's epochs.

In virtual time it needs no failover. A node of 16 MiB that has 100 keys on, and other ones in each epoch, is refused at epoch 516, and still is minutes later. With no instance open anywhere, that happens at epoch 577.
So there seems to be a circle: the past is dropped only as the node's own epochs go on, and those are refused. That the run above met this same circle is inferred.

**A way round.** The refusal names a `restate`, turning keys off and a larger heap. The check's ledger tries none of them.
