# A state store that was only slow failed its monitor

Found by a model that ran the fault check's attacks on the new core at e2d2d397.

## How it showed

In `silent-ledger`, seed 91334, a monitor logged the error "cannot work: its state store is still catching up". That attack stores many instances, and ends with a kill of everything.

## The cause

After a crash a store applies up to 300 commits again. A new monitor gave it three seconds for them all, and then counted a failure and paused before it tried again.

## The fix

A monitor waits for as long as its store gets on. It still fails after three seconds if the store has a fault, and after a minute in which it has applied no commit.

## The test

`SlowStateStoreTest`.

## The cost

A store that hangs with no error is named after a minute, and no longer after three seconds.
