# U5: restores of part of the log, and from a copy that is too old

**Some partitions.** The docs asked for a restart of every process, and without one verdicts did stop. The log numbers each owner's leases, so a restore
gave out numbers again that running monitors remembered. They ignored the new monitor as an old one, or took it for the one that they had a stream with.

After a cold start a hub now raises its partition's fencing tokens to the seconds since 2026, since only the clock is not put back with the files.
Asking the peers for the highest token would need all of them, and a random step can collide. So nothing else needs a restart. If the
log's clock is behind the time of its last cold start, the old advice holds.

**A copy that is too old.** A node stopped if its own journal lacked the first epoch that the log lacked. In every other case the loss was silent:
if another node had dropped the epochs, if the owner was a hub, or if only the events of open instances were gone, the epochs counted as gaps. Instances that
had been `met` were logged again as `undecided`.

An owner now stops with `CannotResume` as soon as an instance reads an epoch that some journal has dropped, which nothing but a restore can cause.
The settler of a subformula answers `PAST_GONE`, and leaves that to the owner. The error says what to put back, and `status` shows it. No fix can do more, since the events are gone.

**Tests.** In `RestoreTest`: `onePartitionIsPutBackWhileMonitorsThatRememberItsLaterLeasesRunOn`, `anOwnerStopsIfAnotherJournalHasDroppedWhatItMustReadAgain`
and `andIfItsOwnHasDroppedTheEventsOfItsOpenInstances`.

**Cost.** Once a log has been started cold for a second time, new tokens take four bytes instead of one, which is six more in a packet. `verdict-records` and `monitor-packets` changed.
