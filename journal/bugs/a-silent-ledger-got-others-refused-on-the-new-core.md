# A silent ledger got the others refused on the new core

Found by a model that ran the reproduction of H2 on the new core at e2d2d397.

## How it showed

250 rules waited for a silent ledger, with 25,000 instances an epoch. From epoch 840 on, a healthy ledger got 429 for 20 s: "its monitor is more than 600 epochs behind its ledger".

## The cause

Ingest refuses a ledger only if its monitor is both far behind and busy, since one that waits for other nodes was taken to be idle.
The new core's is not. It moves the waiting instances to its state store, and starts no epochs meanwhile. For six million that took 50 s.

## The fix

A monitor says when its epochs wait for room while instances are parked for an absent node, and that time does not count as work. The reproduction's 2,400 epochs were then all saved.

## The test

`SilentLedgerTest`.

## The cost

The journal takes the epochs that were refused before. When the silent ledger returns, a monitor that is still far behind refuses its own ledger until it has caught up.
