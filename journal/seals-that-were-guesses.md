# Seals that were guesses

**Problem.** [Plain events over HTTP](events-over-http.md) left five ways in which a source sealed an epoch that it knew too little about, and [W56](w56-ledgers-clocks.md) left clocks unchecked.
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

## What remains

- Replicas on one machine share its clock. Writers that are posting hold the seals back after a leap, since their times then look like a backlog.
- A disk or a machine that is put back whole keeps its inodes.
- Two delayed empty posts that arrive over a second apart look like a live writer's.
- `check` does not point to windows that need order across clocks.
