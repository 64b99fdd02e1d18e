# H15 and U4: one saved epoch killed its node (partly open)

**How it showed.** An epoch of 480,000 events within all limits, with 24 obligations each, killed every replica. So did one of 300,000 events under 2,000 rules that were added after it was saved.

**Cause.** An owner checked its room before an epoch, and then opened all of it. Ingest counts instances under the rules that it knows. Just after a takeover those are the first rules, and it
checked no room at all (U4).

**Fix.** An owner opens an epoch's groups only while there is room, and the rest later. So neither obligations nor the room at the time of saving matter any more. A successor also
knows from its checkpoint that its states are full, before it has heard from the log.

**Still open.** An epoch is one entry of the pending set, here and in the log, and cannot be declared in slices without a new form of records. One with more than an instance for each 32 bytes of the heap
is now not declared. The process lives, answers other nodes and logs an error, but its own verdicts wait for a larger heap. An epoch can get there through later rules, or through the
first rules after a takeover. Not tried: starting a version after all that is saved, which would let one ledger's clock delay every change; and refusing batches until the log has answered, which would make ingest depend on the log.

**Tests.** `InstanceHeapTest`: `anEpochThatDoesNotFitIsOpenedInSlices`, `anEpochThatLaterRulesMakeTooLargeLeavesItsNodeAnswering` and `aSuccessorRefusesKeysBeforeItHasHeardFromTheLog`.
`anEpochThatLaterRulesMakeTooLargeIsJudged` is expected to fail.

**Cost.** The rest of a large epoch is judged only once the first slices are decided.
