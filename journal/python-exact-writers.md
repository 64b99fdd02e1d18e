# Exact writers in Python

**Problem.** An exact source is only as right as its writers' promises. A client that states `until` on a timer, while the program stamps its own records, breaks the promise whenever a thread is held up between reading the clock and handing the record over. And a client that restarts and goes on numbering would vouch for whatever its last run had not sent.

**Decision.** There are two classes, as in Java. `Writer` only numbers and retries, and the program states `until`. `WallClockWriter` stamps the records itself, under the lock under which it also takes `until`, so no record can be behind a promise.

| question | chosen | the other way |
| --- | --- | --- |
| after a restart | a gap from the last `until` to now | No gap after a clean `close`. The node cannot tell one from a crash, and a program that was not running may have missed events |
| a record with status 400 | halve the post until that write is alone, fail its future, and leave a gap there | Stopping lets one bad line halt the node. Dropping the post makes a false `broken` |
| no answer | try for ever | Giving up leaves it unknown whether the number is taken |
| the node expects a lower number, as after a restore | go on from there with a gap | Keeping old posts to send again. A restore is a gap anyway |
| the node expects a higher number | go on if this is the first post, since the last run's may have just landed; otherwise stop | Always going on would let two copies with one name take turns, and hide the mistake |
| posts under way | one, of up to about 1 MiB | Several would each need a connection, and could be refused for their order |

`Client.post` is as it was, for sources that are not exact.

The README and the tutorial post with `curl`. They begin with an empty post, because a writer vouches only from its first time: without it, the bank would not cover the epoch of the sale.

## Runs

Each was run once, on four cores of a busy machine.

| run | result |
| --- | --- |
| Four threads write 8,000 sales a second for 25 s. The bank's process is paused for 3 s, and 12 s later the till's is killed | 180,000 met and 20,000 broken, each the right one |
| The same with a pause of 8 s, and the kill 5 s after it | The bank's journal had gone on without the paused replica, and then had no leader while the till's process stayed dead. `close` raised `Unavailable` |
| The fault check's `storm` with `--sources exact`, seed 673969 | Every verdict was right, but 1,785 missed `on-time-again`, by up to 1.9 s. The sources had caught up 9 s earlier |
| The same seed, once backlogs were cleared through the live path | Every promise held |
