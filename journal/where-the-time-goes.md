# Where the time goes

## The questions

One machine cannot hold 424 processes under the full load, and has no network between its sites. So these need forty.

1. **At full size, how much of the machines' time goes to computing, sending, disks and waiting, how far is that from the limit, and why are the last verdicts last?** One run of Meridian answers it, with one driver for each machine.
2. **What do the processes do once a searching workload has turned to its keepers?** We have no profile of that. One run of seed 90117 of `random` on the same machines gives it.

Both runs of Meridian measured the drivers: five JVMs on five cores saturated two of their machines. **So the first question needs another run**, with one driver on each of eight larger machines, and delays reported for each node.

Keepers are now fed only the keys that their rows have, and `status` is bounded. **Does seed 90117 then give every verdict?** The simulator has no handshakes and no starved machines, so it takes another run.
