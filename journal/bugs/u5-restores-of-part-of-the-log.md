# U5: restores of part of the log, and from a copy that is too old

Found by the review of `79f4c43`.

**Some partitions.** The docs asked for a restart of every process, and without one verdicts did stop. The log numbers each owner's leases, so a restore
gave out numbers again that running monitors remembered. They ignored the new monitor as an old one, or took it for the one that they had a stream with.

The first fix raised the tokens at a cold start to the seconds since 2026. That made verdicts depend on a clock: two restores in one second of it, as after a clock
is set back, gave two monitors one token, and 8 of 600 random runs ended with missing or wrong verdicts. Now no clock is read:

- Tokens have 64 bits, and after a cold start they skip a random number up to 2^36. A new one meets a given undone one with a chance of 1 in 7 * 10^10.
- A new token may so be lower than an undone one. A peer that hears of it probes under the token that it remembers. The monitor passes that on to the log, which
  ends its lease, and numbers the next a random step above.

A log that has never given a lease still counts from 1. So one whose folders were all deleted under running nodes needs a restart of those.

**A copy that is too old.** A node stopped if its own journal lacked the first epoch that the log lacked. In every other case the loss was silent:
if another node had dropped the epochs, if the owner was a hub, or if only the events of open instances were gone, the epochs counted as gaps. Instances that
had been `met` were logged again as `undecided`.

An owner now stops with `CannotResume` as soon as an instance reads an epoch that some journal has dropped, which nothing but a restore can cause.
The settler of a subformula answers `PAST_GONE`, and leaves that to the owner. The error says what to put back, and `status` shows it. No fix can do more, since the events are gone.

**Tests.** In `RestoreTest`: `onePartitionIsPutBackWhileMonitorsThatRememberItsLaterLeasesRunOn`, `oneCopyIsPutBackSeveralTimesASecond`, `anOwnerStopsIfAnotherJournalHasDroppedWhatItMustReadAgain`
and `andIfItsOwnHasDroppedTheEventsOfItsOpenInstances`.

**Cost.** Once a log has been started cold for a second time, new tokens take five or six bytes instead of one, which is about ten more in a packet.
After a restore a monitor may have to start once more, which takes up to a few seconds. `verdict-records` and `monitor-packets` changed.
