# What was left of hostile input

The first work against legal input that hurts left a missing verdict, some wrong statements and several ways to stall. This is how each was mended.

## A missing verdict

A later version's `on start` instances shared the entry of their first epoch with its `on epoch` instances. That entry is declared only once some ledger ends the epoch.
So when the last node saved events in that epoch and closed without sealing it, the version had begun, and its `on start` rules got no verdict.

The simulator had not found it because its oracle had been told the same exception: it expected such an instance only if some node ended the epoch. An oracle that
copies a rule from the engine cannot check that rule. With the exception taken out, the first 60 seeds of `changing` failed several times.

| option | why not |
| --- | --- |
| say that the instance exists only if its epoch is ended | triggered instances of the same version do exist in that epoch |
| tell hubs in which epoch each node closed, and declare the instance if one got that far | whether an instance exists would hang on how a ledger spells its close, and it needs its own entry all the same |
| **the instance exists as soon as its version does**, as those of the first version always have | chosen. There is no condition left to get wrong |

A hub now counts as settled only when it has declared the starts of every version that its partition knows, or a reader could take the log for complete too soon.

## Reasons that said too much

"no X" was written for every atom without a match. That was false if the instance had stopped reading X, and unfounded if X's node had not answered yet. Keeping
every obligation open until its instance ends would have cost traffic only for a line of text. So a reason now names the epochs that were answered for, or leaves the atom out.

## A log restored under running nodes

A monitor that was ahead of the restored log took its replies for stale ones, and sent the same record for ever. An old acknowledgement and a rewound log look alike to the owner, so
the log has to notice: each segment says whether all before it was acknowledged, which costs no byte. Ending the lease is not enough, since peers ignore a monitor whose fencing token is not above the last that
they saw, so the log also skips to the monitor's token. With the log put back by 10 s under three running nodes, every verdict had come again 8 s later, once.
A hub's own token still goes back, so restoring only some partitions needs a restart of everything.

## A costly rule on a crowded machine

The fault check's `dense-windows` and `hot-key` had made a neighbouring rule late at a load of 97 on 32 cores. The system was partly at fault: a turn of costly
work was measured in counted units, so on a starved processor it lasted many times as long, and costly work kept its share of a processor that
other threads needed. Turns now end by a stopwatch, and time beyond the price is paid back five times over. With that, both scenarios held at the first try,
with seed 2, on four cores of a machine at load 40 to 44. The worst delays of the neighbour were 344 and 380 ms. The load of 97 was not repeated.

In the simulator's hot key at a group, on a tenth of a core, a canary took up to 543 ms for a while. The hub had opened a rendezvous for the hot index, and
spent 35 to 60 ms on single messages, where a relayed verdict has only 100 ms to spare. Our first guess, the time that the log takes to store failures, was wrong: without it the delays were the same.
After later changes to the hubs, the same 56 seeds all held. We did not find out which change did it.

## A flood of failures

One event that breaks a million instances made its partition 7 to 22 s late, since the log stores each failure with its evidence, in order. An owner now has a window of failures in flight,
and a rule that fails while it fills counts as costly. An eighth of the partition's window for each node was too little: a removed rule's instances took over 5 s to end. It is a quarter.

## What grows during an absence

We weighed every monitor, object by object, through 3,200 epochs with a ledger, a process or a hub away, under twelve kinds of rule, with and without rendezvous.
Watches and routers stayed level. An owner grew by about 30 bytes an instance, and a hub by 80 to 170 bytes for each open epoch of `on epoch`, and both stop at a limit. A node without its hub grew by 25 bytes an epoch.
But every node's **states** grew by 100 bytes for each key that came and went, because the low watermark stands still.

| option | why not |
| --- | --- |
| refuse the events that add keys | needed for keys that are on, but for the past it lets a silent ledger get others refused: after 40 minutes, at 1,000 keys a second |
| pack the keys that are off | about ten times smaller, and still without bound |
| stop settling until the ledger is back | every rule of that node would wait, and a long deadline could make that last for ever |
| **a snapshot at the low watermark, and replay for the keys that are asked about** | chosen. It costs a pass through the journal for each batch of deferred obligations |

The simulator's `starved` mode made 4,151 such replays in 600 runs with faults, and every verdict was right.

## Two more ways to fill a settler

Histories were bounded for each index and not together, so they now share a room. And one instance that looked back on 60 million events of one key killed a process of 2,300 MiB,
because an obligation's past is gathered whole before it is sent. The real mend is to send the instance's tests to the settler when the matches are too many, so that only counts come back.
That is not built. Such an obligation now stays deferred, which keeps the process alive and costs that instance its verdict until the heap is larger.
[Dividing the heap](dividing-the-heap.md) says how it came to be named.

## A failover with three million open instances

When a settler restarted, its asker chose each route anew, by a rate that had long been low. So all three million obligations went through the hub, which grew to 2.3 GiB, and
no verdict came for the remaining 200 s of the run. A burst now goes straight to its node. The hub stayed under 300 MiB, and rules were back on time 20 to 50 s after a failover.
