# What was left of hostile input

The first round of work against legal input that hurts left a missing verdict, some wrong statements and several ways to stall. This is how each was mended.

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
