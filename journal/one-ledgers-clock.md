# One ledger's clock, and the first epoch

**The problem.** One request sealed a year. A change of rules must start after every epoch that any owner has started, so it then
waited a year. Every other node was reported a year behind, and `on epoch` rules filled the log's heap. And ledgers that number epochs
by Unix time had to begin by sealing 18 billion of them, which those rules never caught up with.

## How far ahead is too far

| measured against | why not, or why |
| --- | --- |
| the slowest ledger | a silent ledger would stop all others |
| the fastest or the median other | ingest would depend on other machines, and with two nodes it is the slowest again |
| the deployment's timetable | chosen. Every replica has it in its settings, it needs no state, and an outage earns the right to catch up |

The limit must let through the contract's leap of 100,000 epochs, and a trace that is fed at full speed, so it is a million. That
alone would still let one ledger hold up a change for 28 hours. A limit was not enough.

## Not following the leap

| option | outcome |
| --- | --- |
| let an owner that is ahead start the new version later than the rest | not built. A verdict's version is found from its epoch alone, and `on epoch` rules would still leap |
| start a version after the last epoch that has events | not built. A ledger with a wrong clock goes on sending events |
| hide the journal's far epochs from its monitor | not built. A successor could then see less than its checkpoint had, and take an event for lost. And the node's answers would be late |
| put off only the starting of instances | chosen. That cannot change a verdict, needs nothing durable, and is one check in each kind of owner |

The clock alone cannot say when to put them off, because `feed` is far ahead of it on purpose. Other ledgers that are sending can. They
are asked only when an owner is about to outrun the clock, so a cluster that keeps time sends nothing more.

On real processes, one of three ledgers leapt 900,000 epochs while the others were near epoch 70. A change that was applied at about
epoch 360 started at 509, the log's processes stayed near 200 MiB, and the other nodes were 0 behind. It was the same when that node closed.

**What is left.** If no other ledger is sending, a leap cannot be told from a feed, and it is followed. A million epochs of 20 `on epoch`
rules then held 500 MiB in a log process. With the limit lifted, a year killed all three, although hubs had a bound of 200 million open
instances: the cost is in the epochs. With a bound of two million of those, the largest log process stayed at 1,100 MiB, and other
rules were on time. That bound has been tried only so, since a test would take a minute.

## The first epoch

Monitors take 0 for the beginning of time in many places: windows into the past, marks of -1, the page of `on start`. Teaching each of
them another number would have to be done again in every new part of the engine. So they still count from 0, and one class translates.

The translation could be at the HTTP API, but then every refusal's text, both binary forms and the clients would need it too. It is
further in: where a monitor reads its journal, and where the log archives a verdict. Journals and archives hold the ledgers' numbers, and the clients
did not change. `explain` works in the monitors' numbers, since it uses their logic, and translates as it tells the story.

Eight conformance folders, moved to epoch 17,990,000,000, gave their 8,309 expected verdicts in `backtest`, and one of them did in `replay`.
