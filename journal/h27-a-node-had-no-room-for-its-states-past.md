# H27: after failovers, a node had no room for the past of its states

**Open.** It was seen once, from outside. No fix has been tried, and no test shows it.

**How it showed.** `./faultcheck/run --scenario suite --only busy-restart --seed 93286`, at 3b39bf1. The busy node turns 600 keys on in each epoch, and off 200 epochs later.
Its leader was killed five times. From 11 s after the last hand-back, its ledger got 429: its keys "with their past" took 76 to 104 MiB, where 76 are allowed.
In the next 125 s only 222 epochs were taken, and none in the last 70 s. Every process was up, and every other ledger kept pace. The one request for `status` at the end failed.
Nothing was lost, and no verdict was wrong. With another seed, the scenario held at a66200b.

**Cause.** It is not known. The 120,000 keys that are on should take about 23 MiB, so the rest is their past, or copies of them. That may be kept for questions that wait on this same node's epochs.

**A way round.** The refusal names a `restate`, turning keys off and a larger heap. The check's ledger tries none of them.
