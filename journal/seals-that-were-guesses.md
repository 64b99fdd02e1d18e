# Seals that were guesses

**Problem.** [Plain events over HTTP](events-over-http.md) left five ways in which a source sealed an epoch that it knew too little about, and [W56](bugs/w56-ledgers-clocks.md) left clocks unchecked.
The options were weighed by reasoning, and only the chosen ones were built. Each has a test in `SealsAreNoGuessesTest` or `LiveSourceTest`, which failed with its fix taken out.

| guess | chosen | not chosen |
| --- | --- | --- |
| the leader's clock is right | the lower median of the clocks of a process and its peers. Each asks the others for their times, and the monotonic clock carries a reading forward | to give up the lead: a cluster with two wrong clocks would have no leader. To halt at a leap: that misses a clock that is wrong at the start |
| an empty post was sent just now | it vouches only for the writer's post before it, which must have been answered first. In the first second after a silence, it vouches for the post before that silence, since held posts come in a burst | to believe it after `retry`: wrong if the path stays broken. To require a time in it: exact, but a record of an undeclared type is that already |
| a silent writer under `"any"` is idle | one that posted steadily is waited for, up to `max_lateness`. This is kept in the position, since the fault that cuts off a writer often takes the leader too | to wait for every writer that was ever heard: one `curl` would delay its own verdict by a minute. A gap on giving up: each retired instance would leave long windows undecided |
| a long silence of all processes was an outage | a folder keeps the inode and birth time of an empty file. If they change, it is a copy, and the time since the source's last entry is a gap | a mark that only a restoring command sets: it misses copies by hand. The file's change time: a `chown` at each start of a container would make a gap |
| an event was always declared | each source keeps the epoch from which it has saved each added type, and `apply` refuses a rule that would read before it | a bound from the declaring version's first epoch: a source seals on while its monitor lags, so no such bound holds. To hold seals for the monitor: two full monitors could wait for each other |

**Ledgers' clocks.** The node cannot tell a slow clock from a slow network, but the ledger can: the node's time lies between its question and the answer. So the ledger measures, and reports only what is proved.
A ledger that is out of bounds is named and not stopped, since the node's own clock is good only to about that bound.

**Wrong on the way.** A seal's position was read only as far as its number if a later entry had been read, which was harmless until more followed it. The failover tests found that at once.

**Packed traces.** The JDK's gzip reader takes anything after the last member for the end. That of Commons Compress fails there.

## The second pass: only a stated time counts

Three guesses were left: a clock that most replicas share, two delayed empty posts, and disks that are put back whole. The first two are one kind: the node's time of day stood in for the writer's.
Again the options were weighed by reasoning.

| guess | chosen | not chosen |
| --- | --- | --- |
| an empty post was sent after the one before it had been answered. A writer that times out sends the next anyway | it must carry `?until=`, by the writer's clock. That replaces the second row above, and the detector of pauses that guarded it | a longer burst, or three posts: a network can delay any number, at any spacing |
| under `"any"`, a steady writer has come as far as its last post's arrival | a post that is older than the lateness counts only for its own time. Found while looking for the kind: one delayed post also ended the wait for that writer | |
| most clocks are right | `WritersClock`: the latest stated time, carried on by the monotonic clock. A successor counts only the part of an outage that its own process lived through with no leap | to halt at a leap: it misses a restart with a wrong hardware clock, and needs an operator. To ask NTP: one more clock to trust. To seal nothing before the first post: one unused member of a group would stop its rules for good |
| by arrival, a leap is time gone by, so deadlines pass | those epochs are gaps | to go on by the monotonic clock: no writer ever corrects it, and nodes would differ for good after one restart |

The price: after all its replicas were stopped for an hour, a source of `"any"` is an hour late until somebody posts. With busy writers that is at once.

**Wrong on the way.** At first every old record moved the writers' clock back by the drift that was possible since the last. A backlog then left a lag of 300 ms behind it. Now a time counts only if drift can explain all of it.

Following the guide through a restart found more. The throttle for [a ledger that is ahead](one-ledgers-clock.md) held the till's monitor 19 s back, because the idle bank lagged and was still sealing. Any source with a longer lateness could do that.
A ledger that only keeps pace now counts as the time of day.

## What no process can tell

A process acts on its disk, its clocks and its messages. In each pair of runs below all of those are equal, at every process. So no design acts differently in them, and the legal run decides what it must do.
[The promises](../docs/promises.md#sources-and-kafka) state these as assumptions.

**Whole disks put back.** In one run the power fails at noon, and returns at one. In the other the disks are copied at noon, block by block, a writer's event is acknowledged at half past, and at one the machines start from the copy.
The writer keeps nothing of an acknowledged event, so from one o'clock it posts the same in both. The first run must leave no gap, since one would leave a 90-day sum undecided for 90 days. So the second seals without the event.
Something outside those disks must differ:

| witness | used? |
| --- | --- |
| a replica that was not put back, or a verdict log with later epochs | yes |
| the inode, after a copy of files | yes |
| the operator | yes: `restore`, or `lost_until` |
| the kernel's boot id, with a gap whenever all three have changed | no. It is equal in the two runs. Every reboot of a one-machine cluster would make a gap, and a file system that is rolled back while mounted would make none |
| a receipt that each writer hands back in its next post | no. It would be exact for named writers that keep one, but log shippers cannot, and a source by arrival has sealed before it comes |

**All clocks wrong before any writer has spoken.** A run in which all clocks are an hour ahead, and nobody has posted, equals a legal run that begins an hour later. There an idle node must seal.
Likewise a writer whose clock is as wrong as the nodes' confirms theirs, and a slower writer's events then equal ones that are later than the lateness. Named writers need neither assumption.
